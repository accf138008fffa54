package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// firstNonVoter is the index after those of the default voters.
const firstNonVoter = 4

// startWithDataVolume starts a cluster in which the data directory of the first non-voter is a file system of its own.
func startWithDataVolume(t *testing.T, options cluster.InitOptions) (*fixture, checkpoint.Paths) {
	options.Directory = t.TempDir()
	paths := checkpoint.GetPaths(cluster.ReplicaDirectory(options.Directory, firstNonVoter))
	volumeSet{t: t, isMounted: true}.createVolumes(paths.Data)
	return newFixture(t, clustertest.Start(t, options), proofjoin.Options{}), paths
}

// limitFreeSpace shrinks the tmpfs at path until it has freeBytes left.
func limitFreeSpace(t *testing.T, path string, freeBytes uint64) {
	var usage syscall.Statfs_t
	requireNoError(t, syscall.Statfs(path, &usage))
	usedBytes := (usage.Blocks - usage.Bfree) * uint64(usage.Bsize)
	requireNoError(t, syscall.Mount("", path, "", syscall.MS_REMOUNT, fmt.Sprint("size=", usedBytes+freeBytes)))
}

// stopWithCorruptStateOnAFullDisk stops a cluster whose non-voter then has no room for a second state. segmentPath is a file of its first.
func stopWithCorruptStateOnAFullDisk(t *testing.T) (f *fixture, paths checkpoint.Paths, segmentPath string) {
	f, paths = startWithDataVolume(t, cluster.InitOptions{NonVoting: 1})
	for range 5 {
		f.mustWriteProfiles(1000)
	}
	f.requireAcknowledged(0, 1, firstNonVoter)
	requireNoError(t, f.Stop())
	corruptFiles(t, paths.State+"/checkpoint", 10) // So the sync cannot work in place.
	// The deletion of this segment makes room for the log too.
	segmentPath = filepath.Join(paths.State, "999999.segment")
	requireNoError(t, errors.Join(os.WriteFile(segmentPath, make([]byte, 16<<20), 0o600), checkpoint.MarkCorrupt(paths.State)))
	limitFreeSpace(t, paths.Data, 64<<10)
	return f, paths, segmentPath
}

// requireDeletionOnlyWithALeader starts the stopped cluster, whose non-voter has to delete segmentPath before it can sync.
func (f *fixture) requireDeletionOnlyWithALeader(t *testing.T, segmentPath string) {
	// Two voters suffice for an offer, and elect no leader.
	requireNoError(t, errors.Join(f.Replicas[0].Start(), f.Replicas[1].Start(), f.Replicas[firstNonVoter].Start()))
	f.waitForReason(firstNonVoter, "no space left")
	if _, err := os.Stat(segmentPath); err != nil {
		t.Fatalf("a replica without a leader deleted its state: %v", err)
	}
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(firstNonVoter)
}

func TestFullDiskDeletesACorruptStateOnlyOnceALeaderExists(t *testing.T) {
	t.Parallel()
	f, _, segmentPath := stopWithCorruptStateOnAFullDisk(t)
	f.requireDeletionOnlyWithALeader(t, segmentPath)
}

func TestFullDiskDeletesTheBaseOfASyncOnlyOnceALeaderExists(t *testing.T) {
	t.Parallel()
	f, paths := startWithDataVolume(t, cluster.InitOptions{NonVoting: 1})
	for range 5 {
		f.mustWriteProfiles(1000)
	}
	f.requireAcknowledged(firstNonVoter)
	requireNoError(t, errors.Join(f.Replicas[firstNonVoter].Stop(), checkpoint.MarkCorrupt(paths.State)))
	var edits []proofjoin.Operation
	for index := range 1000 { // Nearly every leaf changes.
		edits = append(edits, social.PutProfile(f.acknowledged[5*index], "name", "edited"))
	}
	_, err := f.session.Write(t.Context(), f.key, edits...)
	requireNoError(t, err)
	f.requireAcknowledged(0, 1)
	requireNoError(t, f.Stop())
	segmentPath, _ := findLargestSegment(t, f.Replicas[firstNonVoter])
	limitFreeSpace(t, paths.Data, 128<<10)
	f.requireDeletionOnlyWithALeader(t, segmentPath)
}

func TestFullDiskDeletesACorruptStateWithoutALogOnlyOnceALeaderExists(t *testing.T) {
	t.Parallel()
	f, paths, segmentPath := stopWithCorruptStateOnAFullDisk(t)
	requireNoError(t, os.RemoveAll(paths.Log))
	limitFreeSpace(t, paths.Data, 64<<10)
	f.requireDeletionOnlyWithALeader(t, segmentPath)
}

func TestFullDiskDeletesAReplacedStateAfterARestart(t *testing.T) {
	t.Parallel()
	options := withShortLogs()
	options.Quorum, options.NonVoting = 4, 1
	f, paths := startWithDataVolume(t, options)
	for range 5 {
		f.mustWriteProfiles(1000)
	}
	f.requireAcknowledged(firstNonVoter)
	requireNoError(t, f.Replicas[firstNonVoter].Stop())
	corruptFiles(t, paths.State+"/checkpoint", 10) // So the sync cannot work in place.
	f.mustWriteProfiles(1)
	for index := range firstNonVoter {
		f.waitForStatus(index, "has compacted its log", func(status api.Status) bool { return status.CheckpointHeight > f.session.Height()+20 })
	}

	// Without a new certificate the non-voter does not serve, so it keeps both states.
	requireNoError(t, f.Replicas[3].Stop())
	certified := f.waitForStatus(0, "has committed blocks without a certificate", func(status api.Status) bool { return status.CommittedHeight > status.CertifiedHeight+3 })
	requireNoError(t, f.Replicas[firstNonVoter].Start())
	f.waitForStatus(firstNonVoter, "executes on the replacement", func(status api.Status) bool { return status.ExecutedHeight > certified.CertifiedHeight })
	f.Replicas[firstNonVoter].Kill()
	if versions, err := paths.GetStateDirectory().ListVersions(); err != nil || !versions.HasOriginal || !versions.HasReplacement {
		t.Fatalf("the state has the versions %+v with error %v, expected both", versions, err)
	}
	limitFreeSpace(t, paths.Data, 0)

	f.startReplicas(3)
	f.mustWriteProfiles(200)
	requireNoError(t, f.Replicas[firstNonVoter].Start())
	f.waitForStatus(firstNonVoter, "serves", func(status api.Status) bool { return status.State == api.Serving })
	f.requireAcknowledged(firstNonVoter)
}

func TestDamagedStateSyncsInPlaceWithoutRoomForASecond(t *testing.T) {
	t.Parallel()
	f, paths := startWithDataVolume(t, cluster.InitOptions{NonVoting: 1})
	for range 5 {
		f.mustWriteProfiles(1000)
	}
	f.requireAcknowledged(firstNonVoter)
	requireNoError(t, errors.Join(f.Replicas[firstNonVoter].Stop(), checkpoint.MarkCorrupt(paths.State)))
	limitFreeSpace(t, paths.Data, 256<<10)
	requireNoError(t, f.Replicas[firstNonVoter].Start())
	f.requireAcknowledged(firstNonVoter)
	if log := f.Replicas[firstNonVoter].ReadLogTail(); !strings.Contains(log, "in_place=true") || strings.Contains(log, "no space left") {
		t.Errorf("the log is %s, expected a sync in place and no full disk", log)
	}
}
