package operations

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

const restartText, checkpointFailureText = "replica restarts", "checkpoint failed"

// garbageProfileCount makes a backup of 48 MB, which exceeds the buffers of its connection.
const garbageProfileCount = 6000

// startWithGarbage returns a sole voter that a full disk restarts, because its last checkpoint has garbage.
func startWithGarbage(t *testing.T, settings config.Settings, hasSeparateLog bool) (*fixture, smallDisk) {
	f, disk := startOnSmallDisk(t, cluster.InitOptions{Replicas: 1, Settings: settings}, 256<<20)
	if hasSeparateLog {
		f.moveLogOff(disk)
	}
	f.putLargeProfiles(0, garbageProfileCount, 1)
	f.takeBackup() // That makes a checkpoint.
	f.putLargeProfiles(0, garbageProfileCount/3, 3)
	f.takeBackup()
	return f, disk
}

func (f *fixture) readLog() string {
	content, err := os.ReadFile(filepath.Join(f.Replicas[0].Directory, cluster.LogFileName))
	requireNoError(f.t, err)
	return string(content)
}

// waitForLog returns the log of replica 0 once that has text at least minCount times.
func (f *fixture) waitForLog(text string, minCount int) (log string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, fmt.Sprintf("the log has %q", text), func() error {
		if log = f.readLog(); strings.Count(log, text) < minCount {
			return fmt.Errorf("it occurs %d times, expected %d", strings.Count(log, text), minCount)
		}
		return nil
	})
	return log
}

// writeOnFullDisk overwrites the profiles in turn until the log of replica 0 has text minCount times. It fills disk before each
// write, because the replica frees preallocated space, old heights and its old log. Those writes may fail.
func (f *fixture) writeOnFullDisk(disk smallDisk, text string, minCount int) {
	f.t.Helper()
	random, first := rand.NewChaCha8([32]byte{1}), 0
	clustertest.WaitUntil(f.t, fmt.Sprintf("the log has %q", text), func() error {
		if strings.Count(f.readLog(), text) >= minCount {
			return nil
		}
		disk.fill()
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err := f.client.NewSession().Write(ctx, f.key, newLargeProfiles(random, first, 1)...)
		first = (first + largeProfilesPerWrite) % garbageProfileCount
		return errors.Join(fmt.Errorf("it occurs less than %d times", minCount), err)
	})
}

// startBackup returns the function that reads the rest of a backup of replica 0.
func (f *fixture) startBackup() (finish func()) {
	body, err := cluster.OpenAdminPath(f.t.Context(), f.Replicas[0].Directory, api.BackupPath)
	requireNoError(f.t, err)
	return func() {
		f.t.Helper()
		_, err := io.Copy(io.Discard, body)
		requireNoError(f.t, errors.Join(err, body.Close()))
	}
}

// The replay of the writes during the backup makes garbage, and then does not fit.
func TestFailedCheckpointsRestartTheReplicaAfterABackupAndAtOnceInItsReplay(t *testing.T) {
	t.Parallel()
	f, disk := startWithGarbage(t, config.Settings{}, true)
	finishBackup := f.startBackup()
	disk.fill()
	f.putLargeProfiles(1, garbageProfileCount/3, 3)
	f.putLargeProfiles(garbageProfileCount, garbageProfileCount, 1)
	f.waitForLog(checkpointFailureText, 6)
	finishBackup()
	firstReplay := strings.Split(f.waitForLog(restartText, 2), restartText)[1]
	if failureCount := strings.Count(firstReplay, checkpointFailureText); failureCount != 1 {
		t.Errorf("%d checkpoints have failed between two restarts, expected 1", failureCount)
	}
	f.waitForStatus(0, "has replayed the last write", func(status api.Status) bool { return status.ExecutedHeight >= f.session.Height() })
}

func TestFullLogRestartsTheReplicaAfterABackup(t *testing.T) {
	t.Parallel()
	f, disk := startWithGarbage(t, config.Settings{}, false)
	finishBackup := f.startBackup()
	f.writeOnFullDisk(disk, "the log cannot grow", 1)
	finishBackup()
	f.putLargeProfiles(0, largeProfilesPerWrite, 1)
}

func TestBackupWaitsForTheRestartThatFreesSpace(t *testing.T) {
	t.Parallel()
	f, disk := startWithGarbage(t, config.Settings{}, true)
	f.writeOnFullDisk(disk, checkpointFailureText, 2)
	f.takeBackup()
}

// No running pipeline checks for a purge within this checkpoint interval.
func TestRestartForAFullDiskRunsTheDuePurge(t *testing.T) {
	t.Parallel()
	f, disk := startWithGarbage(t, config.Settings{CheckpointInterval: config.Duration(time.Hour)}, true)
	const text = "Zq8#Xw!2Lk@9Vb$4Nm%7"
	writeAndCheckpoint := func(operation proofjoin.Operation) {
		_, err := f.session.Write(t.Context(), f.key, operation)
		requireNoError(t, err)
		f.takeBackup()
	}
	isStored := func() bool {
		paths, err := filepath.Glob(filepath.Join(disk.directory, "state", "*"))
		requireNoError(t, err)
		for _, path := range paths {
			if content, _ := os.ReadFile(path); strings.Contains(string(content), text) { // The cleaner may have removed it.
				return true
			}
		}
		return false
	}
	writeAndCheckpoint(social.PutProfile("author", "name", text))
	writeAndCheckpoint(proofjoin.Takedown("profiles", proofjoin.Fields{"owner": "author"}))
	if !isStored() {
		t.Fatal("no file has the text before the purge, expected one")
	}
	f.writeOnFullDisk(disk, checkpointFailureText, 2)
	f.waitForLog("purged taken-down documents", 1)
	if isStored() {
		t.Error("a file has the text after the purge, expected none")
	}
	f.putLargeProfiles(0, largeProfilesPerWrite, 1)
}

// The backup postpones the restart until the disk has room. No running pipeline checks for a purge within this checkpoint interval.
func TestRestartOnADiskWithRoomDoesNotWaitForThePurge(t *testing.T) {
	t.Parallel()
	f, disk := startWithGarbage(t, config.Settings{CheckpointInterval: config.Duration(time.Hour), Memory: config.MinMemory}, false)
	_, err := f.session.Write(t.Context(), f.key, social.PutProfile("author", "name", "text"))
	requireNoError(t, err)
	_, err = f.session.Write(t.Context(), f.key, proofjoin.Takedown("profiles", proofjoin.Fields{"owner": "author"}))
	requireNoError(t, err)
	f.startBackup() // That makes a checkpoint with the takedown.
	f.writeOnFullDisk(disk, "the log cannot grow", 1)
	disk.empty()
	if log := f.waitForLog("cleaned the state after a full disk", 1); strings.Contains(log, "purged taken-down documents") {
		t.Error("the restart has run the purge before its replay, expected none on a disk with room")
	}
	f.putLargeProfiles(0, largeProfilesPerWrite, 1)
}
