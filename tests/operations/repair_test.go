package operations

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
)

// findLargestSegment returns the path of the file that has most of a stopped replica's leaves.
func findLargestSegment(t *testing.T, process *cluster.Process) (largestPath string, largestBytes int64) {
	paths, err := filepath.Glob(checkpoint.GetPaths(process.Directory).State + "/*.segment")
	requireNoError(t, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		if requireNoError(t, err); info.Size() > largestBytes {
			largestPath, largestBytes = path, info.Size()
		}
	}
	return largestPath, largestBytes
}

// TestDifferentDamageOnEveryVoterIsRepairedInPlace destroys the parity too, so that the peers must supply the leaves.
func TestDifferentDamageOnEveryVoterIsRepairedInPlace(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Settings: config.Settings{CheckpointInterval: config.Duration(time.Second)}})
	for range 3 {
		f.mustWriteProfiles(1000)
	}
	f.requireAcknowledged(0, 1, 2, 3)
	requireNoError(t, f.Stop())
	for index, process := range f.Replicas {
		path, byteCount := findLargestSegment(t, process)
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		copy(content[byteCount*int64(1+index)/8:], "damage")
		requireNoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte("parity\x00\x02"), []byte("damaged!")), 0o600))
	}
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0, 1, 2, 3)
	f.mustWriteProfiles(10)
	var fetchedBytes uint64
	for index := range f.Replicas {
		fetchedBytes += f.waitForStatus(index, "has repaired one segment and scrubbed all", func(status api.Status) bool {
			integrity := status.Integrity
			return integrity != nil && integrity.DamageFound == 1 && integrity.DamagedSegments == 0 && integrity.ScrubPasses > 0
		}).Integrity.FetchedBytes
	}
	if fetchedBytes == 0 || fetchedBytes > 100_000 {
		t.Errorf("the replicas fetched %d bytes, expected those of a few leaves", fetchedBytes)
	}
	requireContains(t, mustRunCommand(t, "status", "--cluster", f.ManifestPath()), "replica 3: damaged segments: 1 found, 0 not repaired yet")
	requireNoError(t, f.Stop())
	for _, process := range f.Replicas {
		mustRunCommand(t, "check", "--dir", process.Directory)
	}
}

func TestSoleVoterRepairsBadSectorsFromParity(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Replicas: 1, Settings: config.Settings{CheckpointInterval: config.Duration(time.Second)}})
	f.mustWriteProfiles(1000)
	requireNoError(t, f.Stop())
	path, _ := findLargestSegment(t, f.Replicas[0])
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	clear(content[:4096])
	requireNoError(t, os.WriteFile(path, content, 0o600))
	clustertest.StartAll(t, f.Cluster)
	f.requireAcknowledged(0)
	f.waitForStatus(0, "has repaired one segment", func(status api.Status) bool {
		return status.Integrity != nil && status.Integrity.DamageFound == 1 && status.Integrity.DamagedSegments == 0
	})
	requireNoError(t, f.Stop())
	mustRunCommand(t, "check", "--dir", f.Replicas[0].Directory)
}

func TestReplicaSyncsIfThePeersHaveChangedItsLostData(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{Settings: config.Settings{
		CheckpointInterval: config.Duration(300 * time.Millisecond), SnapshotRetention: config.Duration(time.Millisecond),
	}})
	f.mustWriteProfiles(1000)
	f.requireAcknowledged(3)
	requireNoError(t, f.Replicas[3].Stop())
	paths, err := filepath.Glob(checkpoint.GetPaths(f.Replicas[3].Directory).State + "/*.segment")
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	var edits []proofjoin.Operation
	for _, owner := range f.acknowledged[:1000] {
		edits = append(edits, social.PutProfile(owner, "name", strings.Repeat("long", 100))) // No delta holds those of a leaf.
	}
	_, err = f.session.Write(t.Context(), f.key, edits...)
	requireNoError(t, err)
	for index := range 3 {
		f.waitForStatus(index, "has only the edited profiles", func(status api.Status) bool { return status.CheckpointHeight > f.session.Height()+5 })
	}
	requireNoError(t, f.Replicas[3].Start())
	f.waitUntilLogContains(3, "state sync finished")
	if log := f.Replicas[3].ReadLogTail(); strings.Contains(log, "cannot reuse") {
		t.Errorf("the sync did not start from the damaged state:\n%s", log)
	}
	f.waitUntilVoting(3)
	f.requireAcknowledged(3)
	f.waitForStatus(3, "has no damaged segment", func(status api.Status) bool { return status.Integrity != nil && status.Integrity.DamagedSegments == 0 })
	requireNoError(t, f.Replicas[3].Stop())
	mustRunCommand(t, "check", "--dir", f.Replicas[3].Directory)
}

// TestVotersWithUnreadableStatesSyncFromTheLastIntactOne needs the logs of the damaged voters, to confirm the position of that state.
// The second starts once the first has failed a sync, so their attempts do not coincide.
func TestVotersWithUnreadableStatesSyncFromTheLastIntactOne(t *testing.T) {
	t.Parallel()
	f := startFixture(t, cluster.InitOptions{})
	f.mustWriteProfiles(10)
	f.requireAcknowledged(0, 1, 2, 3)
	requireNoError(t, f.Stop())
	requireNoError(t, f.Replicas[3].Start())
	f.startWithUnreadableState(0)
	f.waitUntilLogContains(0, "confirm the log position")
	f.startWithUnreadableState(1)
	for _, index := range []int{0, 1, 3} {
		f.waitUntilVoting(index)
	}
	f.requireAcknowledged(0, 1, 3)
}
