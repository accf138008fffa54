package query_test

import (
	"testing"

	"github.com/proofjoin/proofjoin/internal/protocol/catalog"
	"github.com/proofjoin/proofjoin/internal/verify/query"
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
	f, r := newFixture(t, must(catalog.ParsePublic([]byte(socialschema.JSON))), records), newFeedRequest(socialschema.TopicTimeline, "t", 5)
	r.parameters["viewer"] = getUserID(1)
	// A client of the first version reads each like.
	for isCompact, expected := range map[bool]int{true: 1, false: 5} {
		r.isCompact = isCompact
		checkEqual(t, "likes of the viewer", f.read(r).Page().At(2).GetJoin("viewer_like").Len(), 1)
		checkEqual(t, "reads of likes", len(f.prover.Selections["likes"]), expected)
	}
}

func TestFullProofCoversAKeyWhosePinnedAbsenceTheClientSkips(t *testing.T) {
	const badgeSchema = `{"version":1,"collections":[
		{"name":"badges","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":8,"references":"users"}]},
		{"name":"users","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":8,"references":"badges"}],
			"embedded":[{"name":"badge_count","count":"badges","by":"id"}]},
		{"name":"posts","primary_key":["id"],"fields":[{"name":"id","type":"string","max_bytes":8},{"name":"author","type":"string","max_bytes":8,"references":"users"}],
			"pins":{"order_by":"id","indexes":["primary"],"paths":[{"path":"author","pin_limit":1},{"path":"author.id","pin_limit":1}]}}]}`
	// Only one of the two posts has the pins, and their author has no badge.
	f := newFixture(t, must(schema.Parse([]byte(badgeSchema))), []schema.Record{
		{Collection: "badges", Fields: fields{"id": "bob"}}, {Collection: "users", Fields: fields{"id": "ann"}},
		{Collection: "posts", Fields: fields{"id": "p1", "author": "ann"}}, {Collection: "posts", Fields: fields{"id": "p2", "author": "ann"}},
	})
	byID := []query.Condition{{Field: "id", Op: query.Equal, Parent: "id"}}
	r := request{limit: 10, template: encodeJSON(query.Template{Node: query.Node{Collection: "posts", Join: []query.Node{{
		Name: "user", Collection: "users", Where: []query.Condition{{Field: "id", Op: query.Equal, Parent: "author"}},
		Join: []query.Node{{Name: "badge", Collection: "badges", Where: byID}, {Name: "badges", Collection: "badges", Where: byID, Count: true}},
	}}}})}
	for _, r.isCompact = range []bool{false, true} {
		checkEqual(t, "posts", listIDs(f.read(r).Page()), []string{"p1", "p2"})
	}
	if !compareProvers(f, new(query.Executor), r, map[string]int{}) {
		t.Error("the join prover did not prove the query")
	}
}
