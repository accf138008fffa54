package operations

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// copyReplicaDirectory restarts replica 0 to copy path, and returns the function that puts the copy back.
func (f *fixture) copyReplicaDirectory(path string) (rollBack func()) {
	oldCopy := filepath.Join(f.t.TempDir(), "old")
	requireNoError(f.t, f.Replicas[0].Stop())
	requireNoError(f.t, os.CopyFS(oldCopy, os.DirFS(path)))
	f.startReplicas(0)
	return func() { requireNoError(f.t, errors.Join(os.RemoveAll(path), os.Rename(oldCopy, path))) }
}

// waitForReason waits until a replica that does not serve gives a reason with text.
func (f *fixture) waitForReason(index int, text string) {
	f.t.Helper()
	f.waitForStatus(index, "waits with the reason "+text, func(status api.Status) bool {
		return status.State != api.Serving && strings.Contains(status.Reason, text)
	})
}

func TestOldDiskAmongThreeVotersWaitsForTheIntactOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2})
	rollBack := f.copyReplicaDirectory(f.Replicas[0].DataDirectory())
	requireNoError(t, f.Replicas[2].Stop())
	f.mustWriteProfiles(1)
	f.Kill()
	rollBack()
	requireNoError(t, errors.Join(f.Replicas[0].Start(), f.Replicas[2].Start()))
	f.waitForReason(0, "voters [1]")
	f.startReplicas(1)
	f.waitUntilVoting(0)
	f.waitUntilVoting(2)
	f.requireAcknowledged(0, 1, 2)
}

func TestUnknownVersionOfTheSignedRecordEndsTheReplica(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	requireNoError(t, f.Replicas[0].Stop())
	path, slot := checkpoint.GetPaths(f.Replicas[0].Directory).Signed, append([]byte{99}, make([]byte, 56)...)
	content := binary.BigEndian.AppendUint32(slot, crc32.ChecksumIEEE(slot))
	requireNoError(t, os.WriteFile(path, content, 0o600))
	requireCommandError(t, "format version 99", "serve", "--dir", f.Replicas[0].Directory)
	if actual, err := os.ReadFile(path); err != nil || !slices.Equal(actual, content) {
		t.Errorf("the file holds %x with error %v, expected it to be unchanged", actual, err)
	}
}

// makeUnreadable makes the reads of the file at path return EIO until repair is called.
func makeUnreadable(t testing.TB, path string) (repair func()) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc/self/mem")
	}
	// A process gets EIO when it reads its own memory at address 0.
	savedPath := filepath.Join(t.TempDir(), "saved")
	requireNoError(t, errors.Join(os.Rename(path, savedPath), os.Symlink("/proc/self/mem", path)))
	return func() {
		if _, err := os.Readlink(path); err != nil {
			t.Fatalf("the unreadable file was deleted: %v", err)
		}
		requireNoError(t, os.Rename(savedPath, path))
	}
}

// startWithUnreadableState starts a stopped replica whose checkpoint returns EIO until repair is called.
func (f *fixture) startWithUnreadableState(index int) (repair func()) {
	repair = makeUnreadable(f.t, filepath.Join(checkpoint.GetPaths(f.Replicas[index].Directory).State, "checkpoint"))
	requireNoError(f.t, f.Replicas[index].Start())
	return repair
}

func (f *fixture) waitUntilLogContains(index int, text string) {
	clustertest.WaitUntil(f.t, "the log contains "+text, func() error {
		if log := f.Replicas[index].ReadLogTail(); !strings.Contains(log, text) {
			return errors.New(log)
		}
		return nil
	})
}

func TestUnreadableStateIsKeptWhileNoPeerHasOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1})
	f.mustWriteProfiles(10)
	requireNoError(t, f.Replicas[0].Stop())
	repair := f.startWithUnreadableState(0)
	f.waitUntilLogContains(0, "state sync: ")
	repair()
	f.waitUntilVoting(0)
	f.requireAcknowledged(0)
}

func TestUnreadableStateIsNotReplacedByOneBeforeItsLog(t *testing.T) {
	t.Parallel()
	options := cluster.InitOptions{Replicas: 3, Quorum: 2}
	options.Settings.LogRetention, options.Settings.CheckpointInterval = config.Duration(time.Second), config.Duration(500*time.Millisecond)
	f := startFixture(t, options)
	f.mustWriteProfiles(10)
	requireNoError(t, f.Replicas[2].Stop())
	f.mustWriteProfiles(10)
	for index := range 2 {
		f.waitForStatus(index, "has compacted its log", func(status api.Status) bool { return status.CheckpointHeight > f.session.Height()+20 })
	}
	f.Kill()
	repairs := []func(){f.startWithUnreadableState(0), f.startWithUnreadableState(1)}
	requireNoError(t, f.Replicas[2].Start())
	for index := range repairs {
		f.waitUntilLogContains(index, "the log does not continue from the state of the peers")
	}
	for _, repair := range repairs {
		repair()
	}
	f.waitUntilVoting(0)
	f.requireAcknowledged(0)
}

func TestUnreadableStateReturnsInsteadOfAnOlderReplacement(t *testing.T) {
	t.Parallel()
	t.Run("after the log", func(t *testing.T) {
		t.Parallel()
		f, repairLogs, repairStates := startWithOlderReplacements(t)
		repairLogs()
		for index := range 2 {
			f.waitForStatus(index, "has a leader and no usable state", func(status api.Status) bool { return status.Leader != nil && status.State == api.Syncing })
		}
		time.Sleep(7 * time.Second) // A read that started before the election is repeated for 6.3 s.
		repairStates()
		f.waitUntilVoting(0)
		f.requireAcknowledged(0, 1)
	})
	t.Run("before the log", func(t *testing.T) {
		t.Parallel()
		f, repairLogs, repairStates := startWithOlderReplacements(t)
		repairStates()
		f.waitForStatus(0, "can supply the writes", func(status api.Status) bool { return status.BackupHeight >= f.session.Height() })
		repairLogs()
		f.waitUntilVoting(0)
		f.requireAcknowledged(0, 1)
	})
}

// startWithOlderReplacements returns once replicas 0 and 1, whose logs and states are unreadable, have copied the state of replica 2.
// Their logs start at earlier state syncs, so no log continues from that old state.
func startWithOlderReplacements(t *testing.T) (f *fixture, repairLogs, repairStates func()) {
	f = startFixture(t, cluster.InitOptions{Replicas: 3, Quorum: 2})
	f.mustWriteProfiles(10)
	f.waitUntilWritesAreCommitted(2)
	requireNoError(t, f.Replicas[2].Stop())
	oldData := filepath.Join(t.TempDir(), "data")
	requireNoError(t, os.CopyFS(oldData, os.DirFS(f.Replicas[2].DataDirectory())))
	clustertest.StartAll(t, f.Cluster)
	f.mustWriteProfiles(10)
	for index := range 2 {
		f.waitUntilWritesAreCommitted(2)
		requireNoError(t, f.Replicas[index].Stop())
		f.removeData(index)
		clustertest.StartAll(t, f.Cluster)
		f.waitUntilVoting(index)
	}
	requireNoError(t, f.Stop())
	f.removeData(2)
	requireNoError(t, errors.Join(os.CopyFS(f.Replicas[2].DataDirectory(), os.DirFS(oldData)), f.Replicas[2].Start()))
	var logRepairs, stateRepairs [2]func()
	for index := range 2 {
		segments, err := filepath.Glob(filepath.Join(checkpoint.GetPaths(f.Replicas[index].Directory).Log, "*.raft"))
		requireNoError(t, err)
		logRepairs[index] = makeUnreadable(t, segments[len(segments)-1])
		stateRepairs[index] = f.startWithUnreadableState(index)
	}
	for index := range 2 {
		f.waitForStatus(index, "has opened the old state", func(status api.Status) bool { return status.ExecutedHeight > 0 })
	}
	return f, func() { logRepairs[0](); logRepairs[1]() }, func() { stateRepairs[0](); stateRepairs[1]() }
}

func TestUnreadableStateWithoutALogIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(10)
	requireNoError(t, errors.Join(f.Replicas[0].Stop(), os.RemoveAll(checkpoint.GetPaths(f.Replicas[0].Directory).Log)))
	f.startWithUnreadableState(0)
	f.waitUntilVoting(0)
	f.requireAcknowledged(0)
}
