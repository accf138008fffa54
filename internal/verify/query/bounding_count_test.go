package query_test

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestCountOfZeroSparesTheReadOfTheViewersLike(t *testing.T) {
	records := []schema.Record{{Collection: "likes", Fields: fields{"owner": getUserID(1), "post": getPostID(2), "created_at": getPostTime(9)}}}
	for number := range 5 {
		records = append(records, schema.Record{Collection: "posts", Fields: fields{
			"id": getPostID(number), "owner": getUserID(0), "topic": "t", "created_at": getPostTime(number), "text": "",
		}})
	}
	f, r := newFixture(t, must(schema.Parse([]byte(socialschema.JSON))), records), newFeedRequest(socialschema.TopicTimeline, "t", 5)
	r.parameters["viewer"] = getUserID(1)
	// A client of the first version reads each like.
	for isCompact, expected := range map[bool]int{true: 1, false: 5} {
		r.isCompact = isCompact
		checkEqual(t, "likes of the viewer", f.read(r).Page().At(2).GetJoin("viewer_like").Len(), 1)
		checkEqual(t, "reads of likes", len(f.prover.Selections["likes"]), expected)
	}
}
