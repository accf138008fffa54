package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	activityTree     = "posts/by_owner/$activity"
	timelineTemplate = `{"collection":"posts","where":[{"field":"owner","op":"in","parameter":"authors"}],"order_by":["created_at"],"descending":true,"limit":10}`
)

// newTimelineFixture has 20 posts a second. The 200 authors "quiet" have only the oldest ones, and 1,000 authors "active" all others.
func newTimelineFixture(t *testing.T) *fixture {
	var records []schema.Record
	for number := range 6000 {
		owner := fmt.Sprint("active", number*7919%1000)
		if number < 200 {
			owner = fmt.Sprint("quiet", number)
		}
		records = append(records, schema.Record{Collection: "posts", Fields: fields{"id": fmt.Sprintf("p%04d", number), "owner": owner, "created_at": time.UnixMilli(50 * int64(number))}})
	}
	return newFixture(t, must(schema.Parse([]byte(`{"version": 1, "collections": [{"name": "posts", "primary_key": ["id"], "fields": [
		{"name": "id", "type": "string", "max_bytes": 8}, {"name": "owner", "type": "string", "max_bytes": 16}, {"name": "created_at", "type": "timestamp", "block_time": true}],
		"indexes": [{"name": "by_owner", "fields": ["owner", "created_at"], "activity_sets": true}]}]}`))), records)
}

func newTimelineRequest(prefix string, authorCount int) request {
	var authors []string
	for number := range authorCount {
		authors = append(authors, fmt.Sprint(prefix, number))
	}
	return request{template: timelineTemplate, parameters: fields{"authors": authors}, isCompact: true}
}

// recordingReader is the reader of a query that waits for a change.
type recordingReader struct{ trie.Reader }

func (recordingReader) RecordFirstEntry(string, trie.Range, bool) error { return nil }

func TestServerProvesActivitySetsOnlyWhereTheyHelp(t *testing.T) {
	f, active := newTimelineFixture(t), newTimelineRequest("active", 200)
	merged := active
	merged.isCompact = false
	checkEqual(t, "answer", f.read(active).Decode(), f.read(merged).Decode())
	if setBytes, mergeBytes := len(f.prove(active)), len(f.prove(merged)); 5*setBytes > mergeBytes {
		t.Errorf("the proof has %d bytes, expected a fifth of the merge's %d", setBytes, mergeBytes)
	}

	plan, arguments := must(query.NewPlan(f.schema, []byte(timelineTemplate))), must(active.encodeArguments())
	for name, prove := range map[string]func(){
		"a request without the flag compact": func() { f.prove(merged) },
		"a short list of quiet authors":      func() { f.read(newTimelineRequest("quiet", 30)) },
		"query version 1": func() {
			must(0, f.newExecutor(active).Prove(plan, slices.Concat([]byte{1}, arguments[1:]), nil, f.prover))
		},
		"a waiting query": func() { must(0, f.newExecutor(active).Prove(plan, arguments, nil, recordingReader{f.prover})) },
	} {
		f.prover.Reset()
		if prove(); len(f.prover.Selections[activityTree]) > 0 || len(f.prover.Selections["posts/by_owner"]) == 0 {
			t.Errorf("%s selects %d ranges of the sets, expected a merge", name, len(f.prover.Selections[activityTree]))
		}
	}
}

func TestNoSelectionOfAWalkCanHideAPost(t *testing.T) {
	f, r := newTimelineFixture(t), newTimelineRequest("active", 200)
	expected := f.read(r).Decode()
	rejectedCount := 0
	for _, tree := range []string{schema.Tree, activityTree, "posts", "posts/by_owner"} {
		f.prove(r)
		for victim := range f.prover.Selections[tree] {
			f.prove(r)
			f.prover.Selections[tree] = slices.Delete(f.prover.Selections[tree], victim, victim+1)
			if result, err := f.verify(r, must(f.prover.AppendProof(nil))); err != nil {
				rejectedCount++
			} else {
				checkEqual(t, "answer from a weakened proof", result.Decode(), expected)
			}
		}
	}
	if rejectedCount < 5 {
		t.Errorf("%d weakened proofs were rejected, expected at least 5", rejectedCount)
	}
}
