package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/state"
	"github.com/proofjoin/proofjoin/internal/state/bulkload"
	"github.com/proofjoin/proofjoin/internal/state/statetest"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

// changeHistory interleaves random schema changes and writes.
type changeHistory struct {
	*fixture
	generator *schemaGenerator
	// current is the catalog after the last block, and older holds the public schemas that clients may have cached.
	current *catalog.Catalog
	older   []*schema.Schema
	// documents is the model: the fields by name, for each collection and id.
	documents map[string]map[string]fields
	// events holds the kinds of tasks and outcomes that have occurred.
	events map[string]bool
}

// drawnWrite is a write with what it does to the model.
type drawnWrite struct {
	signed     *write.Signed
	collection string
	content    fields
	// isCurrent means that the schema of the block encoded it.
	isCurrent bool
}

func (h *changeHistory) drawDocumentWrite() drawnWrite {
	g, s := h.generator, h.current.Public
	if g.IntN(5) == 0 {
		s = *drawElement(g.Rand, h.older)
	}
	c := *drawElement(g.Rand, slices.DeleteFunc(slices.Clone(s.Collections), func(c *schema.Collection) bool { return c.Name[0] == '$' }))
	kind := *drawElement(g.Rand, []write.Kind{write.Put, write.Put, write.Put, write.Put, write.Update, write.Delete})
	if g.hasVersion4Features && kind == write.Put && g.drawFlag() {
		kind = write.Import
	}
	if g.hasVersion4Features && kind == write.Update && g.drawFlag() {
		return h.drawIncrement(c, s)
	}
	content := g.drawFields(c, kind == write.Update)
	signer := "admin"
	if g.hasVersion4Features && c.OwnerField != nil && kind != write.Import && g.IntN(3) == 0 {
		signer, content[c.OwnerField.Name] = "ann", "ann"
	}
	document, _, err := c.EncodePartial(content)
	if err != nil {
		h.Fatal(err)
	}
	maps.DeleteFunc(content, isTime)
	return drawnWrite{h.signWrite(signer, write.Operation{Kind: kind, Collection: c.Name, Key: document.Key, Body: document.Body}), c.Name, content, s.Hash == h.current.Public.Hash}
}

// isTime selects the fields that the cluster sets, which this model leaves out.
func isTime(_ string, value any) bool {
	_, isTime := value.(time.Time)
	return isTime
}

// checkPeriods checks each period field of a stored document, which may predate it.
func (h *changeHistory) checkPeriods(stored fields) {
	for name, value := range stored {
		if !strings.HasPrefix(name, "period") {
			continue
		}
		if h.events["period"] = true; !stored[blockTimeField].(time.Time).Truncate(periodSeconds * time.Second).Equal(value.(time.Time)) {
			h.Fatalf("height %d: %s is not the period of the block time in %v", h.height, name, stored)
		}
	}
}

func (h *changeHistory) drawIncrement(c *schema.Collection, s *schema.Schema) drawnWrite {
	content := h.generator.drawFields(c, true)
	for name, value := range content {
		if _, isInt := value.(int64); isInt {
			content[name] = h.generator.Int64N(21) - 10
		} else if name != "id" {
			delete(content, name)
		}
	}
	document, err := c.EncodeAddends(content)
	if err != nil {
		h.Fatal(err)
	}
	operation := write.Operation{Kind: write.Increment, Collection: c.Name, Key: document.Key, Body: document.Body}
	return drawnWrite{h.signWrite("admin", operation), c.Name, content, s.Hash == h.current.Public.Hash}
}

// applyToModel takes the status of the write as given, unless a client with the current schema should never get it.
func (h *changeHistory) applyToModel(drawn drawnWrite, outcome state.Outcome) {
	status, kind, id := outcome.Result.Status, drawn.signed.Operations[0].Kind, drawn.content["id"].(string)
	h.events[status.String()] = true
	documents := h.documents[drawn.collection]
	switch {
	case status == write.UnknownCollection && drawn.isCurrent, status == write.InvalidDocument && drawn.isCurrent && (kind == write.Put || documents[id] != nil):
		h.Fatalf("height %d: a valid write has status %v: %v", h.height, status, outcome.Reason)
	case status != write.Applied:
	case kind == write.Delete:
		delete(documents, id)
	case kind.IsPartial() && documents[id] != nil:
		for name, value := range drawn.content {
			if stored, isInt := documents[id][name].(int64); isInt && kind == write.Increment {
				drawn.content[name], h.events[kind.String()] = stored+value.(int64), true
			}
		}
		maps.Copy(documents[id], drawn.content)
	default:
		documents[id] = drawn.content
	}
}

// executeRandomBlock executes a block of writes and changeCount schema changes.
func (h *changeHistory) executeRandomBlock(changeCount int) {
	g := h.generator
	var drawn []drawnWrite
	var writes []*write.Signed
	for range g.IntN(1 << g.IntN(6)) {
		drawn = append(drawn, h.drawDocumentWrite())
		writes = append(writes, drawn[len(drawn)-1].signed)
	}
	var proposals []*schema.Schema
	predicted := h.current
	for position, base := 0, h.current.Declared; len(proposals) < changeCount; position++ {
		proposed := g.editSchema(base, 1+g.IntN(4))
		body := proposed.JSON
		switch h.rules {
		case state.RulesVersion2: // Its recorded roots depend on the bytes of each write.
		case state.RulesVersion3:
			proposed = h.confirmFieldDrops(h.current.Declared, proposed)
			body = proposed.JSON
		default:
			// A later change of the block names the revision that the earlier ones leave.
			proposed.Revision = predicted.GetRevision(certificate.ClusterID{})
			body = catalog.FormatFile(proposed, proposed.Revision)
			if next, err := predicted.Revise(proposed, certificate.ClusterID{}, h.height+1); err == nil {
				predicted = next
			}
		}
		position += g.IntN(len(writes) - position + 1)
		writes = slices.Insert(writes, position, h.signWrite("admin", write.Operation{Kind: write.SetSchema, Body: body}))
		drawn, proposals, base = slices.Insert(drawn, position, drawnWrite{}), append(proposals, proposed), proposed
	}
	var applied []*schema.Schema
	expiries, streamEnd := h.listExpiries(), changes.AfterHeight(h.height)
	outcomes := h.executeBlock(writes...).Outcomes
	h.applyExpiriesToModel(expiries, streamEnd)
	for position, outcome := range outcomes {
		if drawn[position].signed != nil {
			h.applyToModel(drawn[position], outcome)
			continue
		}
		if outcome.Result.Status == write.Applied {
			applied = append(applied, proposals[0])
		}
		proposals = proposals[1:]
	}
	for _, proposed := range applied {
		h.applySchemaToModel(proposed)
	}
	h.current = h.loadCatalog()
	h.older = append(h.older[max(len(h.older)-8, 0):], h.current.Public)
	for _, task := range h.current.Running {
		h.events[string(task.Kind)] = true
	}
	h.events["violation"] = h.events["violation"] || len(h.current.Violations) > 0
}

// listExpiries returns the time at which each stored document expires, by its collection and its primary key.
func (h *changeHistory) listExpiries() map[[2]string]time.Time {
	expiries := map[[2]string]time.Time{}
	for _, index := range h.current.Active.ListExpiryIndexes() {
		for id := range h.documents[index.Collection.Name] {
			createdAt := h.readFields(index.Collection.Name, id)[index.Columns[0].Field.Name].(time.Time)
			expiries[[2]string{index.Collection.Name, string(encodeKey(id))}] = createdAt.Add(*index.ExpireAfter)
		}
	}
	return expiries
}

// applyExpiriesToModel removes the expired documents whose deletions start the last block's changes, as those of a step do. Where
// the block's first write made such a deletion, the model repeats it. Any other missing document fails checkState.
func (h *changeHistory) applyExpiriesToModel(expiries map[[2]string]time.Time, streamEnd changes.Position) {
	if len(expiries) == 0 {
		return
	}
	for _, change := range h.listChanges(changes.Request{After: streamEnd}) {
		if change.Kind != changes.Delete {
			return
		}
		if expiry, isFound := expiries[[2]string{change.Collection.Name, string(change.Key)}]; !isFound || expiry.UnixMicro() > h.timestamp {
			return
		}
		delete(h.documents[change.Collection.Name], strings.TrimSuffix(string(change.Key), "\x00"))
		h.events["expiry"] = true
	}
}

func (h *changeHistory) applySchemaToModel(s *schema.Schema) {
	previous := h.documents
	h.documents = map[string]map[string]fields{}
	for _, c := range s.Collections {
		if c.Name[0] != '$' {
			h.documents[c.Name] = map[string]fields{}
		}
		for id, content := range previous[c.Name] {
			maps.DeleteFunc(content, func(name string, _ any) bool {
				_, err := c.FindField(name)
				return err != nil
			})
			h.documents[c.Name][id] = content
		}
	}
}

// checkState compares all that a client can read with the model, and the whole state once the change is finished.
func (h *changeHistory) checkState() {
	public := h.current.Public
	if err := statetest.CheckPublicTrees(h.store.Latest(), public); err != nil || !catalog.IsPublic(public) {
		h.Fatalf("height %d, tasks %v, schema %s: %v", h.height, h.current.ListTasks(), public.JSON, err)
	}
	documents, err := statetest.ReadDocuments(h.store.Latest(), public)
	if err != nil {
		h.Fatal(err)
	}
	isFinished, actual := len(h.current.ListTasks()) == 0, map[string]map[string]fields{}
	for name := range h.documents {
		actual[name] = map[string]fields{}
	}
	for _, document := range documents {
		if source, _, _ := strings.Cut(string(document.Key), "\x00"); document.Collection == schema.TombstonesName && isFinished && actual[source] == nil {
			h.Fatalf("height %d: the dropped collection %q still has a tombstone", h.height, source)
		}
		if document.Collection[0] == '$' {
			continue
		}
		record, err := public.Decode(document)
		if encoded, _ := public.Encode(record); err != nil || isFinished && string(encoded.Body) != string(document.Body) {
			h.Fatalf("height %d: body %q has a dropped field, or the error %v", h.height, document.Body, err)
		}
		h.checkPeriods(record.Fields)
		maps.DeleteFunc(record.Fields, isTime)
		actual[document.Collection][record.Fields["id"].(string)] = record.Fields
	}
	if fmt.Sprint(h.documents) != fmt.Sprint(actual) {
		h.Fatalf("height %d: documents differ (-expected +actual):\n%s", h.height, cmp.Diff(h.documents, actual))
	}
	if isFinished {
		h.checkRoot()
	}
}

// checkNewViolations checks that the documents of each violation of the last block had a common value before it.
func (h *changeHistory) checkNewViolations(previous *catalog.Catalog, before map[string]map[string][]byte) {
	for _, violation := range h.current.Violations[min(len(previous.Violations), len(h.current.Violations)):] {
		c, _ := previous.Active.FindCollection(violation.Collection)
		index, _ := c.FindIndex(violation.Index)
		pairs := [][2][]byte{violation.PrimaryKeys}
		if violation.AreKeysErased() {
			pairs = h.listPairsWithRemovedDocument(c, before)
		}
		if !slices.ContainsFunc(pairs, func(pair [2][]byte) bool { return h.haveCommonValue(index, pair, before) }) {
			h.Fatalf("height %d: %v is no violation", h.height, violation)
		}
	}
}

// listPairsWithRemovedDocument returns the primary keys that an erased violation can have had: two of c in before, of which the first is now absent.
func (h *changeHistory) listPairsWithRemovedDocument(c *schema.Collection, before map[string]map[string][]byte) (pairs [][2][]byte) {
	for key := range before[c.Name] {
		for otherKey := range before[c.Name] {
			if key != otherKey && h.readBody(c.Name, strings.TrimSuffix(key, "\x00")) == nil {
				pairs = append(pairs, [2][]byte{[]byte(key), []byte(otherKey)})
			}
		}
	}
	return pairs
}

func (h *changeHistory) haveCommonValue(index *schema.Index, primaryKeys [2][]byte, bodies map[string]map[string][]byte) bool {
	counts := map[string]int{}
	for _, key := range primaryKeys {
		values, err := index.Collection.Split(nil, key, bodies[index.Collection.Name][string(key)])
		if err != nil {
			h.Fatal(err)
		}
		keys, _ := index.AppendKeys(nil, nil, values, nil)
		for _, indexKey := range keys {
			counts[string(index.GetDeclaredPrefix(indexKey))]++
		}
	}
	return slices.Contains(slices.Collect(maps.Values(counts)), 2)
}

func (h *changeHistory) executeAndCheck(changeCount int) {
	previous, bodies := h.current, map[string]map[string][]byte{}
	if len(previous.Running) > 0 {
		documents, err := statetest.ReadDocuments(h.store.Latest(), previous.Public)
		if err != nil {
			h.Fatal(err)
		}
		for _, document := range documents {
			if bodies[document.Collection] == nil {
				bodies[document.Collection] = map[string][]byte{}
			}
			bodies[document.Collection][string(document.Key)] = slices.Clone(document.Body)
		}
	}
	h.executeRandomBlock(changeCount)
	h.checkNewViolations(previous, bodies)
	h.checkState()
}

func runChangeHistory(t *testing.T, seed int, hasVersion4Features bool) (events map[string]bool) {
	g := &schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), hasVersion4Features: hasVersion4Features}
	genesis, err := g.drawSchema()
	if err != nil {
		t.Fatal(err)
	}
	// With these limits, a step has about 3 or 10 documents.
	options := state.Options{MaxBlockWork: []int{300, 1000}[seed%2]}
	h := &changeHistory{fixture: newFixture(t, genesis, options), generator: g, older: []*schema.Schema{genesis}, events: map[string]bool{}}
	h.current, h.jobRandom = h.loadCatalog(), rand.New(rand.NewPCG(uint64(seed), 4))
	h.applySchemaToModel(genesis)
	var blocks []recordedBlock
	h.onBlock = func(input state.Input, effects *state.Effects) {
		blocks = append(blocks, h.recordBlock(input, effects))
	}
	for range 15 {
		h.executeRandomBlock(0)
	}
	for round := range 70 {
		changeCount := 0
		if len(h.current.Running) == 0 || g.IntN(10) == 0 {
			changeCount = 1 + g.IntN(6)/5
		}
		if h.executeAndCheck(changeCount); g.IntN(4) == 0 {
			h.restartMachine(options)
		}
		if round%35 == 34 {
			checkOptions := bulkload.Options{SortBufferBytes: 64 << 10, OnDeletedOwner: func(owner string) {
				t.Errorf("height %d: the deleted account %q has documents", h.height, owner)
			}}
			if _, err := bulkload.Check(t.Context(), t.TempDir(), h.current, h.store.Latest(), checkOptions); err != nil {
				t.Fatalf("height %d, tasks %v: %v", h.height, h.current.ListTasks(), err)
			}
		}
	}
	for len(h.current.ListTasks()) > 0 {
		if h.executeAndCheck(0); h.height > 2000 {
			t.Fatalf("the tasks %v do not finish", h.current.ListTasks())
		}
	}
	newFixture(t, genesis, options).replayOverlapped(blocks, seed%4 < 2)
	return h.events
}

func TestSchemaChangesUnderWritesKeepThePublicTreesExact(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	runChangeHistories(t, *seedCount/8, false,
		catalog.BuildIndex, catalog.CheckUnique, catalog.BuildEmbedded, catalog.BuildPins, catalog.TrimEntries, catalog.EraseFields, catalog.ClearTree,
		"violation", write.UniqueViolation, write.UnknownCollection, write.InvalidDocument)
}

func TestSchemaChangesUnderWritesKeepTheFeaturesOfVersion4Exact(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow for short mode")
	}
	runChangeHistories(t, *seedCount/12, true, catalog.BuildActivitySets, write.Increment, write.OutOfRange, "period", "expiry",
		catalog.CountStoredBytes, write.RateQuotaExceeded, write.StorageQuotaExceeded)
}

func runChangeHistories(t *testing.T, historyCount int, hasVersion4Features bool, expectedEvents ...any) {
	var events sync.Map
	t.Cleanup(func() {
		for _, expected := range expectedEvents {
			if _, hasOccurred := events.Load(fmt.Sprint(expected)); !hasOccurred {
				t.Errorf("no history had the event %q", expected)
			}
		}
	})
	for seed := range historyCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			for event, hasOccurred := range runChangeHistory(t, seed, hasVersion4Features) {
				if hasOccurred {
					events.Store(event, true)
				}
			}
		})
	}
}

// Writes alone give few documents of these histories a copy, so each continues from a genesis state, in which every frequent target has one.
func TestSchemaChangesUnderWritesKeepTheCopiesExact(t *testing.T) {
	tasksWithCopies := map[catalog.TaskKind]bool{}
	for seed := range *seedCount / 10 {
		g := &schemaGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 5))}
		genesis, err := g.drawSchema()
		for err == nil && !slices.ContainsFunc(genesis.Collections, func(c *schema.Collection) bool { return len(c.Pins) > 0 }) {
			genesis, err = g.drawSchema()
		}
		if err != nil {
			t.Fatal(err)
		}
		options := state.Options{MaxBlockWork: 1000}
		h := &changeHistory{fixture: newFixture(t, genesis, options), generator: g, older: []*schema.Schema{genesis}, events: map[string]bool{}}
		h.current = h.loadCatalog()
		h.applySchemaToModel(genesis)
		for range 40 {
			h.executeRandomBlock(0)
		}
		documents, err := statetest.ReadDocuments(h.store.Latest(), genesis)
		if err != nil {
			t.Fatal(err)
		}
		writeCount := h.writeCount
		h.fixture = newFixture(t, genesis, options, documents...)
		h.writeCount = writeCount
		for range 70 {
			changeCount := 0
			if len(h.current.Running) == 0 {
				changeCount = 1
			}
			h.executeAndCheck(changeCount)
			for _, task := range h.current.Running {
				if c, err := h.current.Public.FindCollection(task.Collection); err == nil && h.countLeaves(c.GetFrequentTree()) > 0 {
					tasksWithCopies[task.Kind] = true
				}
			}
		}
	}
	for _, kind := range []catalog.TaskKind{catalog.BuildEmbedded, catalog.BuildPins, catalog.TrimEntries} {
		if !tasksWithCopies[kind] {
			t.Errorf("no history ran %s on a collection with copies", kind)
		}
	}
}

// confirmFieldDrops returns proposed with the numbered entry of each field of current that it drops.
func (f *fixture) confirmFieldDrops(current, proposed *schema.Schema) *schema.Schema {
	definition := proposed.CopyDefinition()
	for _, c := range current.Collections {
		for _, field := range c.VisibleFields {
			if path := c.Name + "." + field.Name; slices.Contains(definition.Drop, path) {
				definition.Drop = append(definition.Drop, fmt.Sprintf("%s#%d", path, field.Number))
			}
		}
	}
	confirmed, err := schema.Compile(definition)
	if err != nil {
		f.Fatal(err)
	}
	return confirmed
}
