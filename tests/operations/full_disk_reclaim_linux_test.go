package operations

import (
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// smallDisk is a tmpfs with the data directory of replica 0.
type smallDisk struct {
	t         *testing.T
	directory string
}

func startOnSmallDisk(t *testing.T, options cluster.InitOptions, diskBytes int) (*fixture, smallDisk) {
	created := clustertest.Init(t, options)
	disk, genesis := smallDisk{t, created.Replicas[0].DataDirectory()}, filepath.Join(t.TempDir(), "genesis")
	requireNoError(t, errors.Join(os.Rename(disk.directory, genesis), os.Mkdir(disk.directory, 0o700)))
	if err := syscall.Mount("tmpfs", disk.directory, "tmpfs", 0, fmt.Sprint("size=", diskBytes)); err != nil {
		t.Skipf("mounting a small file system needs privileges: %v", err)
	}
	t.Cleanup(func() {
		created.Replicas[0].Kill()
		requireNoError(t, syscall.Unmount(disk.directory, 0))
	})
	requireNoError(t, os.CopyFS(disk.directory, os.DirFS(genesis)))
	clustertest.StartAll(t, created)
	return newFixture(t, created, proofjoin.Options{}), disk
}

func (d smallDisk) fill() {
	filler, err := os.OpenFile(filepath.Join(d.directory, "filler"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(d.t, err)
	defer filler.Close()
	for zeros := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(zeros)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		d.t.Fatalf("filling the disk returned %v, expected ENOSPC", err)
	}
}

func (d smallDisk) empty() { requireNoError(d.t, os.Remove(filepath.Join(d.directory, "filler"))) }

// free shortens the file that fill has written by byteCount.
func (d smallDisk) free(byteCount int64) {
	path := filepath.Join(d.directory, "filler")
	info, err := os.Stat(path)
	requireNoError(d.t, err)
	requireNoError(d.t, os.Truncate(path, info.Size()-byteCount))
}

func (d smallDisk) waitForLogReserve() {
	const minBytes = 512 << 10
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		info, err := os.Stat(filepath.Join(d.directory, "log", "reserve"))
		if err == nil && info.Size() >= minBytes {
			return
		}
		if time.Now().After(deadline) {
			d.t.Fatalf("the log's reserve is missing (%v) or has less than %d bytes", err, minBytes)
		}
	}
}

// largeProfilesPerWrite makes a write of about 800 KB.
const largeProfilesPerWrite = 100

// newLargeProfiles returns the operations of one write of putLargeProfiles.
func newLargeProfiles(random *rand.ChaCha8, first, stride int) (operations []proofjoin.Operation) {
	text := make([]byte, 6000)
	for index := range largeProfilesPerWrite {
		_, _ = random.Read(text)
		operations = append(operations, social.PutProfile(fmt.Sprintf("large%07d", first+index*stride), "name", base64.StdEncoding.EncodeToString(text)))
	}
	return operations
}

// putLargeProfiles writes count profiles of 8 KB with random text, with every stride-th number from first on. It repeats a write that a
// restart of the replica has failed, for up to a minute.
func (f *fixture) putLargeProfiles(first, count, stride int) {
	f.t.Helper()
	random := rand.NewChaCha8([32]byte{byte(f.session.Height()), byte(f.session.Height() >> 8)})
	for start := 0; start < count; start += largeProfilesPerWrite {
		operations := newLargeProfiles(random, first+start*stride, stride)
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
			_, err := f.session.Write(f.t.Context(), f.key, operations...)
			if err == nil {
				break
			}
			if time.Now().After(deadline) {
				f.t.Fatalf("write from profile %d on: %v", first+start*stride, err)
			}
		}
	}
}

// The live profiles take 26 of the 42 MB, and their log and their overwrites would each take the rest twice.
func TestOverwritesContinueOnANearlyFullDisk(t *testing.T) {
	t.Parallel()
	const profileCount = 3000
	f, _ := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1}, 40<<20)
	f.putLargeProfiles(0, profileCount, 1)
	for round := range 4 {
		f.putLargeProfiles(round%3, profileCount/3, 3)
	}
	f.waitForStatus(0, "has every profile", func(status api.Status) bool { return status.Documents["profiles"] == profileCount })
}

func TestReplicaFreesItsGarbageOnADiskThatOthersHaveFilled(t *testing.T) {
	t.Parallel()
	const profileCount = 6000
	options := withFrequentCheckpoints()
	options.Replicas = 1
	f, disk := startOnSmallDisk(t, options, 256<<20)
	f.moveLogOff(disk) // So only the state has space to free.
	f.putLargeProfiles(0, profileCount, 1)
	f.putLargeProfiles(0, profileCount/3, 3)
	waitForCheckpoint := func() {
		f.waitForStatus(0, "has a checkpoint of the last write", func(status api.Status) bool { return status.CheckpointHeight > f.session.Height() })
	}
	waitForCheckpoint()
	disk.fill()
	f.putLargeProfiles(profileCount, 5*largeProfilesPerWrite, 1)
	waitForCheckpoint()
}

func TestCheckpointsResumeOnceLessIsFreedThanIsUnsaved(t *testing.T) {
	t.Parallel()
	freeLessThanIsUnsaved(t).putLargeProfiles(0, largeProfilesPerWrite, 1)
}

func TestKnownIssueReplicaRestartsToUseFreedSpace(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile(filepath.Join(freeLessThanIsUnsaved(t).Replicas[0].Directory, cluster.LogFileName))
	requireNoError(t, err)
	if !strings.Contains(string(content), "replica restarts") {
		t.Error("the replica has used the space without a restart, expected one while the known issue exists")
	}
}

// freeLessThanIsUnsaved returns once the replica has a new checkpoint. The overwrites on the full disk take 17 MB, and 12 MB
// come free. Only a replay with smaller checkpoints fits.
func freeLessThanIsUnsaved(t *testing.T) *fixture {
	const profileCount = 2000
	f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1}, 128<<20)
	f.putLargeProfiles(0, profileCount, 1)
	requireNoError(t, f.Replicas[0].Stop()) // That makes a checkpoint without garbage.
	f.moveLogOff(disk)
	disk.fill()
	f.putLargeProfiles(0, profileCount, 1)
	checkpointHeight := f.waitForStatus(0, "reports the full disk", isFullDiskReported).CheckpointHeight
	disk.free(12 << 20)
	f.waitForStatus(0, "has a later checkpoint", func(status api.Status) bool { return status.CheckpointHeight > checkpointHeight })
	return f
}

// The insertions on the full disk take 17 MB, which no replay fits into the 12 MB that come free.
func TestReplicaDoesNotRestartOnADiskThatIsTooSmall(t *testing.T) {
	t.Parallel()
	f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1}, 64<<20)
	f.moveLogOff(disk)
	disk.fill()
	f.putLargeProfiles(0, 2000, 1)
	disk.free(12 << 20)
	countLogLines := func(message string) int { return strings.Count(f.readLog(), message) }
	expectedCount := countLogLines("checkpoint failed") + 5
	f.waitForStatus(0, "has failed five more checkpoints", func(api.Status) bool { return countLogLines("checkpoint failed") >= expectedCount })
	if restartCount := countLogLines("replica restarts"); restartCount != 0 {
		t.Errorf("the replica restarted %d times, expected 0", restartCount)
	}
	disk.empty()
	f.waitForStatus(0, "has a checkpoint of the last write", func(status api.Status) bool { return status.CheckpointHeight >= f.session.Height() })
}

func TestReplicaCompactsItsLogOnADiskThatOthersHaveFilled(t *testing.T) {
	t.Parallel()
	f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1}, 128<<20)
	f.putLargeProfiles(0, 2000, 1)
	// A stop makes a checkpoint, and a start begins another segment of the log.
	for range 2 {
		requireNoError(t, errors.Join(f.Replicas[0].Stop(), f.Replicas[0].Start()))
		f.mustWriteProfiles(1)
	}
	requireNoError(t, f.Replicas[0].Stop())
	disk.fill()
	requireNoError(t, f.Replicas[0].Start())
	f.putLargeProfiles(0, 5*largeProfilesPerWrite, 1)
}

func TestBackupNamesTheFullDiskOfItsReplica(t *testing.T) {
	t.Parallel()
	f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1}, 32<<20)
	f.moveLogOff(disk)
	f.takeBackup()
	disk.fill()
	f.mustWriteProfiles(1)
	requireCommandError(t, "free space on the replica", "backup", "--dir", f.Directory, filepath.Join(t.TempDir(), "backup"))
}

// moveLogOff restarts replica 0 with its log on another disk.
func (f *fixture) moveLogOff(disk smallDisk) {
	f.Replicas[0].Kill()
	logPath, movedPath := filepath.Join(disk.directory, "log"), filepath.Join(f.t.TempDir(), "log")
	requireNoError(f.t, errors.Join(os.CopyFS(movedPath, os.DirFS(logPath)), os.RemoveAll(logPath), os.Symlink(movedPath, logPath), f.Replicas[0].Start()))
	f.waitUntilVoting(0)
}
