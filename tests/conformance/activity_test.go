package conformance_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/tool/tamper"
	"github.com/proofjoin/proofjoin/internal/verify/query/querytest"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	activitySchema = `{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 8},
		{"name": "created_at", "type": "timestamp", "block_time": true}, {"name": "text", "type": "string"}],
		"indexes": [{"name": "by_owner", "fields": ["owner", "created_at"], "activity_sets": true}]}]}`
	activityTree     = "posts/by_owner/$activity"
	timelineTemplate = `{"collection":"posts","where":[{"field":"owner","op":"in","parameter":"authors"}%s],"order_by":["created_at"],"descending":true%s}`
)

// newActivityState has 16 posts a second for 8 seconds. The timeline's authors are "ann", who has two posts in the newest
// bucket, "bob", and one who has the fingerprint of the author of p100.
func newActivityState(t *testing.T) *certifiedState {
	owners := map[int]string{126: "ann", 125: "ann", 110: "bob", 100: querytest.CollidingStrings[1], 90: "ann", 70: querytest.CollidingStrings[0], 20: "bob"}
	var records []schema.Record
	for number := range 128 {
		owner, isListed := owners[number]
		if !isListed {
			owner = fmt.Sprint("other", number%50)
		}
		records = append(records, schema.Record{Collection: "posts", Fields: map[string]any{
			"id": fmt.Sprintf("p%03d", number), "owner": owner, "created_at": time.UnixMicro((rootTimestamp>>20-9)<<20 + int64(number)<<16), "text": fmt.Sprint("The text of post ", number),
		}})
	}
	declared := must(schema.Parse([]byte(activitySchema)))
	s := newCertifiedState(t, declared, encodeRecords(declared, records), 1)
	s.schema = must(catalog.New(declared)).Public
	s.file.Schema = string(s.schema.JSON)
	return s
}

func newTimelineCall(limit int, conditions, keys string) call {
	authors := []string{"ann", "bob", querytest.CollidingStrings[0]}
	for number := range 20 {
		authors = append(authors, fmt.Sprint("quiet", number))
	}
	return call{Template: fmt.Sprintf(timelineTemplate, conditions, keys), Parameters: map[string][]string{"authors": authors}, Limit: limit}
}

// editLeaves returns the attack that edits the leaves that the proof has of one tree.
func editLeaves(treeName string, edit func(leaves []*tamper.Node)) tamper.Attack {
	return tamper.EditProof(func(proof *tamper.Proof) {
		tree := proof.Trees[slices.IndexFunc(proof.Trees, func(tree *tamper.Tree) bool { return tree.Name == treeName })]
		edit(slices.DeleteFunc(tree.Root.ListTerminals(), func(node *tamper.Node) bool { return node.Type != trie.LeafNode }))
	})
}

// pruneLeaves returns the attack that hides each leaf of one tree whose key contains text.
func pruneLeaves(treeName, text string) tamper.Attack {
	return editLeaves(treeName, func(leaves []*tamper.Node) {
		for _, leaf := range leaves {
			if strings.Contains(string(leaf.Key), text) {
				leaf.PruneLeaf(trie.Plain)
			}
		}
	})
}

func generateActivityVectors(t *testing.T) *vectorFile {
	s, timeline := newActivityState(t), newTimelineCall(5, "", "")
	// editLeaves fails unless the proof has the sets.
	addWithSets := func(name string, input call) outcome {
		return s.add(s.newRecordedStep(name, input, editLeaves(activityTree, func([]*tamper.Node) {})), "")
	}
	first := addWithSets("page with witnesses and a false match", timeline)
	if merged := s.addHonestQuery("the same page as a merge", timeline); string(merged.Result) != string(first.Result) {
		t.Errorf("the merge gives %s, expected %s", merged.Result, first.Result)
	}
	last := addWithSets("last page", timeline.withCursor(first.NextCursor))
	addWithSets("previous page", timeline.withCursor(last.PreviousCursor))
	addWithSets("empty poll", timeline.withCursor(first.PreviousCursor))
	newest := addWithSets("page that ends within a fingerprint", newTimelineCall(1, "", ""))
	addWithSets("page that starts within a fingerprint", timeline.withCursor(newest.NextCursor))
	addWithSets("range of time", newTimelineCall(5, `,{"field":"created_at","op":"ge","value":"2027-01-15T07:59:54Z"},{"field":"created_at","op":"lt","value":"2027-01-15T07:59:58Z"}`, ""))
	addWithSets("exclusion in two rounds", newTimelineCall(2, "", `,"exclude":[{"collection":"posts","where":[{"field":"owner","parent":"owner"},{"field":"created_at","op":"gt","parent":"created_at"}]}]`))

	for _, lie := range []struct {
		name   string
		attack tamper.Attack
	}{
		{"omitted witness", pruneLeaves("posts", "p110")},
		{"one of two witnesses omitted", pruneLeaves("posts", "p125")},
		{"withheld witness", editLeaves("posts", func(leaves []*tamper.Node) {
			for _, leaf := range leaves {
				withholdPart(&leaf.Parts[0])
			}
		})},
		{"false match without its range", pruneLeaves("posts/by_owner", querytest.CollidingStrings[0])},
		{"omitted newest set", editLeaves(activityTree, func(leaves []*tamper.Node) { leaves[len(leaves)-1].PruneLeaf(trie.Plain) })},
		{"omitted set between two others", editLeaves(activityTree, func(leaves []*tamper.Node) { leaves[len(leaves)-2].PruneLeaf(trie.Plain) })},
		{"omitted last set", editLeaves(activityTree, func(leaves []*tamper.Node) { leaves[0].PruneLeaf(trie.Plain) })},
		{"withheld set", editLeaves(activityTree, func(leaves []*tamper.Node) { withholdPart(&leaves[len(leaves)-2].Parts[0]) })},
		{"changed set", editLeaves(activityTree, func(leaves []*tamper.Node) { leaves[1].Parts[0].Data = flipBits(leaves[1].Parts[0].Data, 9, 1) })},
	} {
		s.add(s.newRecordedStep(lie.name, timeline, lie.attack), invalidProof)
	}
	addUnfinishedSetsVector(s, timeline)
	return s.file
}

// addUnfinishedSetsVector answers with the sets of a state whose schema leaf does not list them, as during their backfill.
func addUnfinishedSetsVector(s *certifiedState, timeline call) {
	s.add(s.newRecordedStep("sets that the schema does not list", timeline, func(request api.QueryRequest, upstream tamper.Upstream) (api.ProofResponse, error) {
		reply, err := editLeaves(schema.Tree, func(leaves []*tamper.Node) { leaves[0].Parts = leaves[0].Parts[:schema.ActivityPart] })(request, upstream)
		key, batch := []byte(schema.TreeKey), s.store.NewBatch()
		stored, _, _ := s.snapshot.Tree(schema.Tree).Get(key)
		batch.Tree(schema.Tree, trie.Plain).Put(key, trie.NewValue(stored.AppendData(nil)[:schema.ActivityPart]...))
		header := s.header
		header.StateRoot = must(batch.Commit()).Root()
		reply.Certificate = s.voters.Certify(header).Append(nil)
		must(0, new(trie.Proof).Verify(reply.Proof, header.StateRoot))
		return reply, err
	}), invalidProof)
}
