package proofjoin_test

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/tool/jsonl"
	"github.com/proofjoin/proofjoin/internal/tool/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// serveWithChanges is serve for a replica that has the change stream.
func (c *fakeCluster) serveWithChanges(request exchange) ([]byte, error) {
	if request.path != api.ChangesPath {
		return c.serve(request)
	}
	block, decoded := c.getBlock(0), decode[api.ChangesRequest](c.t, request.body)
	return prove(block, decoded.Root.KnownHeight, new(api.Fingerprints), func(prover trie.Reader) error {
		var schemaParts trie.PartMask
		if decoded.SchemaHash != block.schema.Hash {
			schemaParts = trie.AllParts
		}
		if err := prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, schemaParts); err != nil {
			return err
		}
		_, err := changes.Read(prover, block.schema, block.header.Height, &decoded.Request)
		return err
	})
}

func TestImportResumesAfterTheResultRetention(t *testing.T) {
	editA, editB := putProfile("a", "edited"), putProfile("b", "edited")
	for name, test := range map[string]struct {
		isApplied bool
		// Each of edits is a write within the batch's lifetime, and lateEdit is one after it.
		edits    [][]proofjoin.Operation
		lateEdit []proofjoin.Operation
		expected string
	}{
		"applied":                       {isApplied: true, edits: [][]proofjoin.Operation{{editA}}, expected: "edited imported"},
		"applied, with a late edit":     {isApplied: true, lateEdit: []proofjoin.Operation{editB}, expected: "imported edited"},
		"lost":                          {expected: "imported imported"},
		"lost, with edits of its keys":  {edits: [][]proofjoin.Operation{{editA, editB}}, expected: "imported imported"},
		"lost, with puts in two blocks": {edits: [][]proofjoin.Operation{{putProfile("a", "imported")}, {editB}}, expected: "imported imported"},
		"lost, with late puts":          {lateEdit: []proofjoin.Operation{putProfile("a", "imported"), editB}, expected: "imported imported"},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, cluster *fakeCluster) {
				const lineFormat = `{"collection":"profiles","id":%q,"owner":%[1]q,"name":"imported","bio":""}` + "\n"
				checkpointPath := filepath.Join(t.TempDir(), "checkpoint")
				runImport := func(ctx context.Context) error {
					client := cluster.openClient(proofjoin.Options{})
					defer client.Close()
					_, err := (&transfer.FileImport{
						Client: client, Key: cluster.admin, CheckpointPath: checkpointPath,
						Input:  strings.NewReader(fmt.Sprintf(lineFormat, "a") + fmt.Sprintf(lineFormat, "b")),
						Notify: func(string) {}, OnProgress: func(int) {}, OnSuccess: func(transfer.Report) error { return nil },
					}).Run(ctx)
					return err
				}
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				cluster.intercept(func(request exchange) ([]byte, error) {
					if request.path == api.WritePath {
						if cancel(); test.isApplied {
							cluster.propose(decode[api.WriteRequest](t, request.body).Writes)
						}
					}
					if ctx.Err() != nil {
						return nil, io.ErrUnexpectedEOF
					}
					return cluster.serveWithChanges(request)
				})
				requireClass(t, runImport(ctx), proofjoin.ErrUnknownOutcome)
				cluster.intercept(cluster.serveWithChanges)
				for _, edit := range test.edits {
					cluster.apply(edit...)
				}
				time.Sleep(proofjoin.DefaultWriteLifetime + write.ResultRetention)
				if test.lateEdit != nil {
					cluster.apply(test.lateEdit...)
				}
				requireSuccess(t, runImport(t.Context()))
				result, err := cluster.openSession(proofjoin.Options{}).Query(t.Context(), proofjoin.From("profiles").Build())
				requireSuccess(t, err)
				var names []string
				for row := range result.Page().All() {
					names = append(names, row.GetString("name"))
				}
				if !slices.Equal(names, strings.Fields(test.expected)) {
					t.Errorf("names are %v, expected %s", names, test.expected)
				}
			})
		})
	}
}

// One run has written line 2. The next had other input, whose line 1 overwrote that document.
func TestImportRepeatsTheBatchesAfterOneOfOtherInput(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		const lineFormat = `{"collection":"profiles","id":%q,"owner":%[1]q,"name":"imported","bio":""}` + "\n"
		session := cluster.openSession(proofjoin.Options{})
		runImport := func(sent ...transfer.SentBatch) (digest []byte, documentCount int) {
			reader, err := jsonl.NewReader(strings.NewReader(fmt.Sprintf(lineFormat, "a")+fmt.Sprintf(lineFormat, "b")), cluster.getBlock(0).schema, nil)
			requireSuccess(t, err)
			importer := transfer.Importer{Session: session, Key: cluster.admin, Reader: reader, Progress: transfer.Progress{SentBatches: sent}}
			report, err := importer.Run(t.Context())
			requireSuccess(t, err)
			return importer.Progress.Position.Digest, report.DocumentCount
		}
		digest, _ := runImport()
		second := transfer.SentBatch{FirstLine: 2, LastLine: 2, Digest: digest, IsApplied: true}
		if _, count := runImport(second); count != 1 {
			t.Errorf("without the other input, the import wrote %d documents, expected 1", count)
		}
		if _, count := runImport(second, transfer.SentBatch{FirstLine: 1, LastLine: 1, Digest: []byte("other"), IsApplied: true}); count != 2 {
			t.Errorf("after the other input, the import wrote %d documents, expected 2", count)
		}
	})
}
