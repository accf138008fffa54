package operations

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/replication/checkpoint"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
)

// workLimitDirectory holds a replica that the release with rules version 1 left at a kill. All its blocks
// are only in the log, and depend on that version's work charge. They hold a write of 520 notes that
// was too expensive, two writes of 260 of which one was deferred, a takedown and an unfinished backfill.
const workLimitDirectory = "testdata/version-1-work-limit"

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

func TestLogOfRulesVersion1ReplaysToSignedHeaders(t *testing.T) {
	t.Parallel()
	opened := clustertest.Init(t, cluster.InitOptions{Replicas: 1})
	process := opened.Replicas[0]
	free := loadConfig(t, process)
	requireNoError(t, errors.Join(os.RemoveAll(opened.Directory), os.CopyFS(opened.Directory, os.DirFS(workLimitDirectory)), free.Save(process.Directory)))
	expectedFirstHeight, releasedHeight := readSignedHeights(t, process)

	clustertest.StartAll(t, opened)
	f := newFixture(t, opened, proofjoin.Options{Endpoints: []string{"http://" + free.ClientListen}})
	var operations []proofjoin.Operation
	for index := range 5 {
		operations = append(operations, proofjoin.Put("notes", proofjoin.Fields{"id": fmt.Sprint("r", index), "quote": "q"}).IfAbsent())
	}
	_, err := f.session.Write(t.Context(), f.key, operations...)
	requireNoError(t, err)
	requireNoError(t, opened.Stop())

	// A voter keeps its first height only if it has executed the last header that it signed, whose hash covers all earlier roots.
	if firstHeight, lastHeight := readSignedHeights(t, process); firstHeight != expectedFirstHeight || lastHeight <= releasedHeight {
		t.Errorf("the signed chain has heights %d to %d, expected %d to above %d", firstHeight, lastHeight, expectedFirstHeight, releasedHeight)
	}
	mustRunCommand(t, "check", "--dir", process.Directory)
}
