package conformance_test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/store"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/changes"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const changesSchemaJSON = `{"version": 1, "collections": [
	{"name": "notes", "primary_key": ["id"], "fields": [{"name": "id", "type": "string", "max_bytes": 16}, {"name": "text", "type": "string"},
		{"name": "ends_at", "type": "timestamp", "optional": true}], "indexes": [{"name": "by_end", "fields": ["ends_at"], "sparse": true, "expire_after_seconds": 0}]},
	{"name": "votes", "primary_key": ["day", "rank", "is_up"], "fields": [
		{"name": "day", "type": "timestamp"}, {"name": "rank", "type": "int"}, {"name": "is_up", "type": "bool"}]}]}`

// maxListedChangeCount limits the changes in an outcome. The page's position shows where the others end.
const maxListedChangeCount = 12

// changeCall is the input of a read of the change stream.
type changeCall struct {
	After         proofjoin.Position `json:"after,omitempty"`
	Collections   []string           `json:"collections,omitempty"`
	OmitDocuments bool               `json:"omit_documents,omitempty"`
	Limit         int                `json:"limit,omitempty"`
}

func readChangesWithGo(ctx context.Context, session *proofjoin.Session, input *changeCall) outcome {
	page, err := session.ReadChanges(ctx, proofjoin.ChangeQuery(*input))
	if err != nil {
		return describeError(err)
	}
	return outcome{Result: must(json.Marshal(append([]proofjoin.Change{}, page.Changes[:min(len(page.Changes), maxListedChangeCount)]...))), HasMore: page.HasMore, NextCursor: string(page.Position)}
}

// newChangesState has a stream that starts after its first change, at height 2. Each of the heights 3 to 7 then
// has changes, and the last has a page's worth of puts of one large document.
func newChangesState(t *testing.T) *certifiedState {
	type fields = map[string]any
	current := must(catalog.ParsePublic([]byte(changesSchemaJSON)))
	dropped := must(schema.Parse([]byte(strings.ReplaceAll(changesSchemaJSON, "notes", "drafts"))))
	kept := []schema.Record{
		{Collection: "notes", Fields: fields{"id": "a\x00", "text": "The second text of a note, longer than a hash."}},
		{Collection: "notes", Fields: fields{"id": "large", "text": strings.Repeat("x", 1<<12)}},
		{Collection: "votes", Fields: fields{"day": time.UnixMicro(rootTimestamp), "rank": int64(-1 << 60), "is_up": true}},
	}
	s := newCertifiedState(t, must(schema.Parse([]byte(changesSchemaJSON))), encodeRecords(current, kept), 4)
	s.schema, s.file.Schema = current, string(current.JSON)
	newRecord := func(kind changes.Kind, source *schema.Schema, name string, key fields) changes.Record {
		collection := must(source.FindCollection(name))
		return changes.Record{Kind: kind, Collection: collection, Key: must(collection.EncodeKey(key))}
	}
	newNote := func(kind changes.Kind, id string) changes.Record {
		return newRecord(kind, current, "notes", fields{"id": id})
	}
	draft := newRecord(changes.Put, dropped, "drafts", fields{"id": "d"})
	batch, status := s.store.NewBatch(), changes.Status{Start: changes.Position{Height: 2, Sequence: 1}, LastSequence: 1}
	tree := batch.Tree(changes.Tree, trie.Plain)
	for index, records := range [][]changes.Record{
		{newNote(changes.Put, "a\x00"), newNote(changes.Put, "b"), newRecord(changes.Put, current, "votes", kept[2].Fields), newNote(changes.Put, "c")},
		{newNote(changes.Put, "a\x00"), newNote(changes.Delete, "b"), draft},
		{newNote(changes.Takedown, "c"), newRecord(changes.Put, current, schema.AccountsName, fields{"owner": "ann"})},
		{{Kind: changes.Drop, Collection: draft.Collection}, changes.NewSchemaRecord(changes.DroppedField{Collection: "notes", Field: "title"}, changes.DroppedField{Collection: "notes", Field: "tags"})},
		slices.Repeat([]changes.Record{newNote(changes.Put, "large")}, 260),
	} {
		status.LastSequence += uint64(len(records))
		last := changes.Position{Height: uint64(3 + index), Sequence: status.LastSequence}
		changes.EncodeLeaves(records, changes.Summary{Last: last, Timestamp: rootTimestamp - int64(4-index)*100_001}, tree.Put)
	}
	tree.Put([]byte(changes.StatusKey), status.NewValue())
	s.snapshot = must(batch.Commit())
	s.header.StateRoot = s.snapshot.Root()
	return s
}

func (s *certifiedState) proveChanges(request api.ChangesRequest) (api.ProofResponse, error) {
	var prover store.Prover
	prover.Reset(s.snapshot)
	must(0, prover.Include(schema.Tree, [][]byte{[]byte(schema.TreeKey)}, 0))
	must(changes.Read(&prover, s.schema, s.header.Height, &request.Request))
	return api.ProofResponse{Certificate: s.certify(), Proof: must(prover.AppendProof(nil))}, nil
}

// addChanges adds the read of input, which starts at after. attack may be nil.
func (s *certifiedState) addChanges(name string, input changeCall, after changes.Position, attack tamper.ChangeAttack, class string) {
	s.t.Helper()
	request := api.ChangesRequest{Request: changes.Request{After: after, Collections: input.Collections, OmitsDocuments: input.OmitDocuments, Limit: input.Limit}}
	reply := must(s.proveChanges(request))
	if attack != nil {
		reply = must(attack(request, s.proveChanges))
	}
	s.add(&vector{Name: name, call: call{Changes: &input}, Responses: map[string]response{api.ChangesPath: encodeResponse(reply.Certificate, reply.Proof)}}, class)
}

func generateChangeVectors(t *testing.T) *vectorFile {
	s := newChangesState(t)
	addResumed := func(name string, height, sequence uint64, input changeCall, class string) {
		input.After = proofjoin.Position(fmt.Sprintf("%d.%d.cc00000000000000", height, sequence))
		s.addChanges(name, input, changes.Position{Height: height, Sequence: sequence}, nil, class)
	}
	keysOnly := changeCall{OmitDocuments: true}
	s.addChanges("documents, up to the limit of their bytes", changeCall{}, changes.Position{}, nil, "")
	addResumed("limit", 3, 2, changeCall{Limit: 2}, "")
	addResumed("inside a leaf", 7, 270, keysOnly, "")
	addResumed("after the last change", 7, 272, changeCall{}, "")
	addResumed("other collections, one of them dropped", 2, 1, changeCall{Collections: []string{"votes", "drafts", schema.AccountsName}}, "")
	addResumed("pruned position", 2, 0, changeCall{}, "not_retained")
	addResumed("position above the root", 8, 273, changeCall{}, "stale_root")
	s.addChanges("after the root's height", changeCall{After: "7"}, changes.AfterHeight(7), nil, "")
	s.addChanges("pruned height", changeCall{After: "1"}, changes.AfterHeight(1), nil, "not_retained")
	s.addChanges("unknown collection", changeCall{After: "7", Collections: []string{"note"}}, changes.AfterHeight(7), nil, "invalid_request")
	for _, text := range []proofjoin.Position{"7.12.dd00000000000000", "07.12.cc00000000000000", "7.12", "-1"} {
		s.addChanges("position "+string(text), changeCall{After: text}, changes.AfterHeight(7), nil, "invalid_request")
	}
	attacks, votes := tamper.ListChangeAttacks(), changeCall{After: "2", Collections: []string{"votes"}}
	s.addChanges("one collection", votes, changes.AfterHeight(2), nil, "")
	for _, name := range slices.Sorted(maps.Keys(attacks)) {
		s.addChanges(name, votes, changes.AfterHeight(2), attacks[name], "invalid_proof")
	}
	return s.file
}
