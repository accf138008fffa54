package state_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodestore"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// A marker is random, so its first copy in a record does not compress.
var markerPattern = regexp.MustCompile(`[G-Z]{12}`)

// purgeHistory runs random schema changes, writes and takedowns on a source, which a replica with small leaves replays or syncs from.
type purgeHistory struct {
	*changeHistory
	t       *testing.T
	options store.Options
	replica *store.Store
	machine *state.Machine
	// isAbsent means that the replica skips the blocks.
	isAbsent bool
	// documentNames has the document of each marker.
	documentNames map[string]string
	isTakenDown   map[string]bool
	purgedHeight  uint64
	// erasedCount counts the markers that the files had before the purges.
	erasedCount int
}

func (h *purgeHistory) requireNoError(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatalf("height %d: %v", h.height, err)
	}
}

type viewSource struct{ *store.View }

func (s viewSource) FetchListing(request []byte) ([]byte, error) {
	return s.AppendListing(nil, request)
}
func (s viewSource) FetchChunk(request []byte) ([]byte, error) { return s.AppendChunk(nil, request) }

// importState brings the closed replica to the state of the source, or only saves some chunks of that.
func (h *purgeHistory) importState(isInterrupted bool) {
	h.requireNoError(h.store.Checkpoint(h.store.Latest(), nil))
	view, err := h.store.OpenView()
	h.requireNoError(err)
	defer view.Close()
	manifest, err := view.Manifest()
	h.requireNoError(err)
	importer, err := store.NewImporter("store", h.options, view.Root(), manifest)
	h.requireNoError(err)
	indexes, _ := importer.OrderChunks()
	for _, index := range indexes {
		if !isInterrupted || h.generator.drawFlag() {
			h.requireNoError(importer.FetchChunk(index, viewSource{view}))
		}
	}
	if isInterrupted {
		h.requireNoError(errors.Join(importer.SaveProgress(), importer.Close()))
		return
	}
	h.requireNoError(errors.Join(importer.Finish([]byte("synced")), importer.Close()))
	h.replica, err = store.Open("store", h.options)
	h.requireNoError(err)
	h.machine, err = state.NewMachine(h.replica, state.Options{MaxBlockWork: 1000})
	h.requireNoError(err)
	h.isAbsent = false
}

func (h *purgeHistory) replayBlock(input state.Input, _ *state.Effects) {
	if h.isAbsent {
		return
	}
	snapshot, _, err := h.machine.ExecuteBlock(input)
	if h.requireNoError(err); snapshot.Root() != h.store.Latest().Root() {
		h.t.Fatalf("height %d: the roots differ", h.height)
	}
	if h.replica.ExpireBefore(snapshot); h.generator.IntN(3) == 0 {
		h.requireNoError(h.replica.Checkpoint(snapshot, nil))
	}
}

// executeMarkedBlock puts documents with a new marker in each long string, and takes some down.
func (h *purgeHistory) executeMarkedBlock() {
	g := h.generator
	var writes []*write.Signed
	var names []string
	for range 1 + g.IntN(12) {
		c := *drawElement(g.Rand, slices.DeleteFunc(slices.Clone(h.current.Public.Collections), func(c *schema.Collection) bool { return c.Name[0] == '$' }))
		content := g.drawFields(c, false)
		name := fmt.Sprint(c.Name, "/", content["id"])
		for _, field := range c.VisibleFields {
			if strings.HasPrefix(field.Name, "text") && content[field.Name] != nil {
				marker := make([]byte, 12)
				for index := range marker {
					marker[index] = 'G' + byte(g.IntN(20))
				}
				content[field.Name], h.documentNames[string(marker)] = fmt.Sprintf("%d-%s-", g.IntN(1e6), marker), name
			}
		}
		document, _, err := c.EncodePartial(content)
		h.requireNoError(err)
		operation := write.Operation{Kind: write.Put, Collection: c.Name, Key: document.Key, Body: document.Body}
		if g.IntN(14) == 0 {
			operation.Kind, operation.Body = write.Takedown, nil
		}
		writes, names = append(writes, h.signWrite("admin", operation)), append(names, name)
	}
	for index, outcome := range h.executeBlock(writes...).Outcomes {
		if writes[index].Operations[0].Kind == write.Takedown && outcome.Result.Status == write.Applied {
			h.isTakenDown[names[index]] = true
		}
	}
	h.current = h.loadCatalog()
}

func (h *purgeHistory) changeSchema(proposed *schema.Schema) {
	body := catalog.FormatFile(proposed, h.current.GetRevision(certificate.ClusterID{}))
	if h.rules == state.RulesVersion3 {
		body = h.confirmFieldDrops(h.current.Declared, proposed).JSON
	}
	h.executeBlock(h.signWrite("admin", write.Operation{Kind: write.SetSchema, Body: body}))
	h.current = h.loadCatalog()
}

// drawTakedownRoles returns s with takedown roles in random collections.
func drawTakedownRoles(t *testing.T, g *schemaGenerator, s *schema.Schema) *schema.Schema {
	definition := s.CopyDefinition()
	for index := range definition.Collections {
		definition.Collections[index].Write.TakedownRoles = []string{write.RoleModerator}[:min(g.IntN(3), 1)]
	}
	compiled, err := schema.Compile(definition)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

// listErasableMarkers describes each marker of a taken-down document in the replica's files.
func (h *purgeHistory) listErasableMarkers() (found []string) {
	names, err := h.options.FS.List("store")
	h.requireNoError(err)
	for _, name := range names {
		file, err := h.options.FS.Open("store/" + name)
		h.requireNoError(err)
		content, err := io.ReadAll(file)
		h.requireNoError(errors.Join(err, file.Close()))
		for _, marker := range markerPattern.FindAll(content, -1) {
			if document := h.documentNames[string(marker)]; h.isTakenDown[document] {
				found = append(found, fmt.Sprintf("%s of %s in %s", marker, document, name))
			}
		}
	}
	return found
}

// purgeAndSearch allows markers during a schema change, whose dropped trees are purged after their tasks.
func (h *purgeHistory) purgeAndSearch() {
	h.requireNoError(h.replica.Checkpoint(h.replica.Latest(), nil))
	scope, err := state.GetPurgeScope(h.replica.Latest(), h.purgedHeight)
	h.requireNoError(err)
	h.erasedCount += len(h.listErasableMarkers())
	if h.purgedHeight = h.height; len(scope.Trees) > 0 {
		h.requireNoError(h.replica.Purge(h.t.Context(), scope))
	}
	if found := h.listErasableMarkers(); len(found) > 0 && len(h.current.ListTasks()) == 0 {
		h.t.Fatalf("height %d: after the purge of %+v, with the tasks %v, the files have the markers\n%s\n%s", h.height, scope, h.current.ListTasks(), strings.Join(found, "\n"), h.current.Active.JSON)
	}
}

// A third of the histories start under rules version 3.
func TestTakenDownTextLeavesTheFilesInRandomHistories(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	for seed := range *seedCount / 20 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := &schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 9)), hasVersion4Features: seed%3 > 0}
			limits := nodestore.Limits{
				Limits:       node.Limits{Leaf: node.SizeLimit{EntryCount: 2 + g.IntN(6), ByteCount: 2000}, Fragment: node.SizeLimit{EntryCount: 2, ByteCount: 1000}},
				MaxLeafBytes: 8000, PartitionStubCount: 8, MergedDeltaBytes: 64,
			}
			h := &purgeHistory{
				changeHistory: &changeHistory{generator: g}, t: t, documentNames: map[string]string{}, isTakenDown: map[string]bool{},
				options: store.Options{FS: vfs.NewMem(), EngineLimits: limits, SegmentBytes: 256 << 10},
			}
			genesis, err := g.drawSchema()
			if err != nil {
				t.Fatal(err)
			}
			h.fixture = newFixture(t, drawTakedownRoles(t, g, genesis), state.Options{MaxBlockWork: 1000})
			h.current, h.onBlock = h.loadCatalog(), h.replayBlock
			if !g.hasVersion4Features {
				h.rules = state.RulesVersion3
			}
			h.importState(false)
			defer func() { h.requireNoError(h.replica.Close()) }()
			for range 250 {
				switch h.executeMarkedBlock(); {
				case g.IntN(100) == 0:
					h.rules = state.RulesVersion4
				case g.IntN(40) == 0:
					h.changeSchema(drawTakedownRoles(t, g, g.editSchema(h.current.Declared, 1+g.IntN(4))))
				case h.isAbsent && g.IntN(3) == 0:
					h.importState(g.drawFlag())
				case !h.isAbsent && g.IntN(60) == 0:
					h.requireNoError(h.replica.Close())
					h.isAbsent = true
				case !h.isAbsent && g.IntN(12) == 0:
					h.purgeAndSearch()
				}
			}
			t.Logf("the purges erased %d markers", h.erasedCount)
		})
	}
}
