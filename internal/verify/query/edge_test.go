package query_test

import (
	"math"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// newChainFixture returns items that embed a label, which embeds the count of its votes.
func newChainFixture(t *testing.T) *fixture {
	s := must(schema.Parse([]byte(`{"version": 1, "collections": [
		{"name": "items", "primary_key": ["id"], "fields": [{"name": "id", "type": "int"}],
		 "embedded": [{"name": "label", "record": "labels"}]},
		{"name": "labels", "primary_key": ["item"], "fields": [{"name": "item", "type": "int", "references": "items"}],
		 "embedded": [{"name": "votes", "count": "votes", "by": "label"}]},
		{"name": "votes", "primary_key": ["label", "voter"], "countable": true,
		 "fields": [{"name": "label", "type": "int", "references": "labels"}, {"name": "voter", "type": "int"}]}]}`)))
	return newFixture(t, s, []schema.Record{
		{Collection: "items", Fields: fields{"id": math.MinInt64}}, {Collection: "items", Fields: fields{"id": 1}},
		{Collection: "items", Fields: fields{"id": math.MaxInt64}}, {Collection: "labels", Fields: fields{"item": 1}},
		{Collection: "votes", Fields: fields{"label": 1, "voter": 1}}, {Collection: "votes", Fields: fields{"label": 1, "voter": 2}},
	})
}

func TestBoundsAtTheEndsOfTheKeySpace(t *testing.T) {
	f := newChainFixture(t)
	for op, expectedCounts := range map[string][2]int{"gt": {2, 0}, "ge": {3, 1}, "lt": {0, 2}, "le": {1, 3}} {
		for index, bound := range []int64{math.MinInt64, math.MaxInt64} {
			r := request{template: `{"collection":"items","where":[{"field":"id","op":"` + op + `","parameter":"bound"}]}`, parameters: fields{"bound": bound}}
			checkEqual(t, op+" "+encodeJSON(bound), f.read(r).Page().Len(), expectedCounts[index])
		}
	}
}

func TestEmbeddedRecordReadsItsOwnEmbeddedValuesFromTheirTrees(t *testing.T) {
	result := newChainFixture(t).read(request{template: `{"collection":"items","where":[{"field":"id","value":1}],"join":[
		{"name":"label","collection":"labels","where":[{"field":"item","parent":"id"}],"join":[
			{"name":"votes","collection":"votes","where":[{"field":"label","parent":"item"}],"count":true}]}]}`})
	checkEqual(t, "answer", result.Page().Decode(), fields{"id": 1, "label": fields{"item": 1, "votes": 2}})
}

func TestListOfKeysIsTheSourceOfAList(t *testing.T) {
	result := newChainFixture(t).read(request{template: `{
		"siblings":[{"name":"items","collection":"items","where":[{"field":"id","op":"in","value":[5,1,1]}]}],
		"collection":"votes","where":[{"field":"label","op":"in","sibling":"items","select":"id"}],"count":true}`})
	checkEqual(t, "answer", result.Decode(), fields{"page": 2, "siblings": fields{"items": []any{nil, fields{"id": 1}, fields{"id": 1}}}})
}

func TestReusedRowDoesNotInheritThePinsOfItsHolder(t *testing.T) {
	records := []schema.Record{newPost(1, "quoted", "other", 1, nil), newPost(2, "older", "t", 2, getPostID(1)), newPost(3, "newer", "t", 3, getPostID(1))}
	for _, owner := range []string{"quoted", "older", "newer"} {
		records = append(records, schema.Record{Collection: "profiles", Fields: fields{"id": owner, "owner": owner, "name": owner, "bio": ""}})
	}
	// Only post 3 pins post 1, so post 2 takes it from the entry of post 3.
	result := newFixture(t, loadSocialSchema(1, "primary", "by_topic"), records).read(newFeedRequest(socialschema.TopicTimeline, "t", 0))
	checkEqual(t, "author of the quoted post", result.Page().At(1).GetJoin("quoted").At(0).GetJoin("author").At(0).GetString("name"), "quoted")
}
