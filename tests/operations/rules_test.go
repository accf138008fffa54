package operations

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replica/config"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// workLimitDirectory holds a replica that the release with rules version 1 left at a kill. All its blocks
// are only in the log, and depend on that version's work charge. They hold a write of 520 notes that
// was too expensive, two writes of 260 of which one was deferred, a takedown and an unfinished backfill.
const workLimitDirectory = "testdata/version-1-work-limit"

// haltedDirectory holds a replica that the release with rules version 2 left unable to commit its last block, which puts a comment with a
// reference of 2,000 bytes. All its blocks are only in the log. In the earlier ones, a new owner field gives a post to a deleted account.
const haltedDirectory = "testdata/version-2-halted"

// readSignedHeights returns the heights of the newest certifier.Record of a stopped replica.
func readSignedHeights(t *testing.T, process *cluster.Process) (firstHeight, lastHeight uint64) {
	content, err := os.ReadFile(checkpoint.GetPaths(process.Directory).Signed)
	requireNoError(t, err)
	for slot := range slices.Chunk(content, len(content)/2) {
		if height := binary.BigEndian.Uint64(slot[9:]); height > lastHeight {
			firstHeight, lastHeight = binary.BigEndian.Uint64(slot[1:]), height
		}
	}
	return firstHeight, lastHeight
}

// replayReleasedLog starts the replica that a release left in directory, passes it to use, stops it, and returns the output of its check.
func replayReleasedLog(t *testing.T, directory string, use func(f *fixture)) string {
	opened := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	process := opened.Replicas[0]
	free := loadConfig(t, process)
	requireNoError(t, errors.Join(os.RemoveAll(opened.Directory), os.CopyFS(opened.Directory, os.DirFS(directory)), free.Save(process.Directory)))
	expectedFirstHeight, releasedHeight := readSignedHeights(t, process)

	clustertest.StartAll(t, opened)
	use(newFixture(t, opened, proofjoin.Options{Endpoints: []string{"http://" + free.ClientListen}}))
	requireNoError(t, opened.Stop())

	// A voter keeps its first height only if it has executed the last header that it signed, whose hash covers all earlier roots.
	if firstHeight, lastHeight := readSignedHeights(t, process); firstHeight != expectedFirstHeight || lastHeight <= releasedHeight {
		t.Errorf("the signed chain has heights %d to %d, expected %d to above %d", firstHeight, lastHeight, expectedFirstHeight, releasedHeight)
	}
	return mustRunCommand(t, "check", "--dir", process.Directory)
}

func TestLogOfRulesVersion1ReplaysToSignedHeaders(t *testing.T) {
	t.Parallel()
	replayReleasedLog(t, workLimitDirectory, func(f *fixture) {
		var operations []proofjoin.Operation
		for index := range 5 {
			operations = append(operations, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint("r", index), "quote": "q"}).IfAbsent())
		}
		_, err := f.session.Write(t.Context(), f.key, operations...)
		requireNoError(t, err)
	})
}

func TestLogThatHaltedRulesVersion2ReplaysToSignedHeaders(t *testing.T) {
	t.Parallel()
	report := replayReleasedLog(t, haltedDirectory, func(f *fixture) {
		_, err := f.session.Write(t.Context(), f.key, proofjoin.Check("comments", proofjoin.Fields{"id": "c1"}).IfPresent())
		requireNoError(t, err)
	})
	if !strings.Contains(report, `deleted account "ann"`) {
		t.Errorf("check printed %s, expected it to name the deleted account that owns a post", report)
	}
}

func TestBlockOfAnUnknownRulesVersionStopsTheReplica(t *testing.T) {
	t.Parallel()
	opened := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	clustertest.StartAll(t, opened)
	process, unknownVersion := opened.Replicas[0], uint8(state.CurrentRulesVersion+1)
	requireNoError(t, process.SetFaults(config.Faults{RulesVersion: unknownVersion, ExtraWrites: [][]byte{{0}}}))
	select {
	case <-process.Exited():
	case <-time.After(clustertest.ReadyTimeout):
		t.Fatal("the replica still runs")
	}
	requireNoError(t, process.SetFaults(config.Faults{}))
	requireCommandError(t, fmt.Sprint("a block has rules version ", unknownVersion), "serve", "--dir", process.Directory)
}
