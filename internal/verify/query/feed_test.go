package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// loadSocialSchema returns the bundled schema with other settings for the pins of posts.
func loadSocialSchema(pinLimit int, pinIndexes ...string) *schema.Schema {
	definition := must(schema.Parse([]byte(socialschema.JSON))).CopyDefinition()
	pins := definition.Collections[1].Pins
	pins.Indexes = pinIndexes
	for index := range pins.Paths {
		pins.Paths[index].PinLimit = pinLimit
	}
	return must(schema.Compile(definition))
}

func newPost(number int, owner, topic string, second int, quote any) schema.Record {
	return schema.Record{Collection: "posts", Fields: fields{
		"id": getPostID(number), "owner": owner, "topic": topic, "created_at": getPostTime(second),
		"text": fmt.Sprint(number, strings.Repeat(" text", 10)), "quote": quote,
	}}
}

// generateSocialRecords includes self-quotes, cycles, and references to absent posts and profiles.
func generateSocialRecords(random *rand.Rand, postCount int) (records []schema.Record) {
	const userCount = 12
	drawPost := func() string { return getPostID(drawSkewed(random, postCount+3)) }
	for user := range userCount - 2 {
		id := getUserID(user)
		records = append(records, schema.Record{Collection: "profiles", Fields: fields{"id": id, "owner": id, "name": id, "bio": strings.Repeat("bio ", user*3)}})
	}
	for post := range postCount {
		quote := []any{nil, drawPost()}[random.IntN(2)]
		records = append(records, newPost(post, getUserID(random.IntN(userCount)), fmt.Sprint("t", random.IntN(3)), post/3, quote))
		for range 3 {
			like := fields{"owner": getUserID(random.IntN(userCount)), "post": drawPost(), "created_at": getPostTime(random.IntN(9))}
			records = append(records, schema.Record{Collection: "likes", Fields: like})
		}
		if random.IntN(5) == 0 {
			records = append(records, schema.Record{Collection: "moderation", Fields: fields{"post": drawPost(), "label": 1, "reason": strings.Repeat("r", post%60)}})
		}
	}
	return records
}

func newFeedRequest(timeline socialschema.Timeline, subject string, limit int) request {
	return request{template: string(socialschema.GetFeedTemplate(timeline, false)), parameters: fields{"subject": subject, "viewer": getUserID(1)}, limit: limit}
}

func TestJoinIndexKeepsFeedAndNeverEnlargesProof(t *testing.T) {
	var joinedBytes, bypassedBytes int
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 3))
		s := loadSocialSchema(1<<(seed%4), [][]string{{"by_topic"}, {"by_topic", "by_owner"}, {"primary", "by_topic", "by_owner"}}[seed%3]...)
		f := newFixture(t, s, generateSocialRecords(random, 1+random.IntN(90)))
		for timeline, subject := range []string{"t1", getUserID(int(seed % 12)), getUserID(1)} {
			r := newFeedRequest(socialschema.Timeline(timeline), subject, 1+random.IntN(20))
			for hasMore := true; hasMore; {
				joined, bypassed, result := len(f.prove(r)), len(f.prove(r.withBypass())), f.read(r)
				checkEqual(t, "feed", result.Decode(), f.read(r.withBypass()).Decode())
				if joined > bypassed {
					t.Errorf("seed %d, timeline %d: response has %d bytes, and %d with the join index bypassed", seed, timeline, joined, bypassed)
				}
				joinedBytes, bypassedBytes = joinedBytes+joined, bypassedBytes+bypassed
				r.cursor, hasMore = result.NextCursor(), result.HasMore()
			}
		}
	}
	if joinedBytes > bypassedBytes*3/4 {
		t.Errorf("responses have %d bytes, and %d with the join index bypassed; expected it to save a quarter", joinedBytes, bypassedBytes)
	}
}

func TestPinnedFeedReadsOnlyItsPageAndTheViewersLikes(t *testing.T) {
	f := newFixture(t, loadSocialSchema(schema.MaxPinLimit, "by_topic"), generateSocialRecords(rand.New(rand.NewPCG(1, 4)), 200))
	result := f.read(newFeedRequest(socialschema.TopicTimeline, "t0", 50))
	if len(f.prover.Selections) != 2 || f.prover.Selections["posts/by_topic"] == nil || f.prover.Selections["likes"] == nil {
		t.Fatalf("read %d trees, expected posts/by_topic and likes; steps: %+v", len(f.prover.Selections), result.Explain())
	}
	if author := result.Explain()[1]; author.Path != "page.author" || author.PinnedCount != 50 || author.DocumentBytes == 0 {
		t.Fatalf("step is %+v, expected 50 pinned authors", author)
	}
}

func TestDocumentBytesCountEachDocumentOnce(t *testing.T) {
	records := []schema.Record{newPost(1, "u", "t", 1, getPostID(2)), newPost(2, "u", "t", 2, getPostID(2)), newPost(3, "u", "other", 3, nil)}
	records = append(records, schema.Record{Collection: "profiles", Fields: fields{"id": "u", "owner": "u", "name": "n", "bio": ""}})
	f, expected := newFixture(t, loadSocialSchema(1, "by_topic"), records), 0
	for _, record := range slices.Delete(records, 2, 3) {
		encoded := must(f.schema.Encode(record))
		expected += len(encoded.Key) + len(encoded.Body)
	}
	checkEqual(t, "document bytes", f.read(newFeedRequest(socialschema.TopicTimeline, "t", 0)).CountDocumentBytes(), expected)
}

func TestProofOfAnotherFeedFailsOrGivesTheRightAnswer(t *testing.T) {
	f := newFixture(t, loadSocialSchema(2, "by_topic"), generateSocialRecords(rand.New(rand.NewPCG(2, 5)), 300))
	r := newFeedRequest(socialschema.TopicTimeline, "t0", 10)
	ascending, otherViewer := r, r
	ascending.template = strings.Replace(r.template, `"descending":true`, `"descending":false`, 1)
	otherViewer.parameters = fields{"subject": "t0", "viewer": getUserID(7)}
	for name, other := range map[string]request{
		"shorter page": newFeedRequest(socialschema.TopicTimeline, "t0", 9), "other topic": newFeedRequest(socialschema.TopicTimeline, "t1", 10),
		"other direction": ascending, "other viewer": otherViewer, "other cursor": r.withCursor(f.read(r).NextCursor()),
	} {
		if _, err := f.verify(r, f.prove(other)); !errors.Is(err, trie.ErrInvalidProof) {
			t.Errorf("%s: error is %v, expected ErrInvalidProof", name, err)
		}
	}
}

func TestCursorSurvivesDeletionOfItsRowAndOfTheNextPage(t *testing.T) {
	var records []schema.Record
	for post := range 12 {
		records = append(records, newPost(post, "u", "t", 0, nil)) // All have one time.
	}
	s, r := loadSocialSchema(2, "by_topic"), newFeedRequest(socialschema.TopicTimeline, "t", 3)
	first := newFixture(t, s, records).read(r)
	checkEqual(t, "first page", listIDs(first.Page()), []string{getPostID(11), getPostID(10), getPostID(9)})
	second := newFixture(t, s, slices.Delete(records, 5, 10)).read(r.withCursor(first.NextCursor()))
	checkEqual(t, "second page", listIDs(second.Page()), []string{getPostID(4), getPostID(3), getPostID(2)})
}

func TestCursorSurvivesAnEditOfItsRow(t *testing.T) {
	s, r := loadSocialSchema(2, "by_topic"), newFeedRequest(socialschema.TopicTimeline, "t", 3)
	var records []schema.Record
	for post := range 6 {
		records = append(records, newPost(post, "u", "t", 0, nil))
	}
	r.cursor = newFixture(t, s, records).read(r).NextCursor()
	for name, edited := range map[string]schema.Record{
		"new quote": newPost(3, "u", "t", 0, getPostID(0)), "new topic": newPost(3, "u", "other", 0, nil), "later time": newPost(3, "u", "t", 1, nil),
	} {
		checkEqual(t, name, listIDs(newFixture(t, s, append(records, edited)).read(r).Page()), []string{getPostID(2), getPostID(1), getPostID(0)})
	}
}

func TestOverlappingJoinsGiveOneAnswerInEveryOrder(t *testing.T) {
	// Posts 1 and 2 quote post 0 of the same page. Two joins read the likes of one index.
	records := []schema.Record{newPost(0, "u", "t", 0, nil), newPost(1, "u", "t", 1, getPostID(0)), newPost(2, "u", "t", 2, getPostID(0))}
	for like := range 5 {
		records = append(records, schema.Record{Collection: "likes", Fields: fields{"owner": getUserID(like), "post": getPostID(like % 2), "created_at": getPostTime(like)}})
	}
	const likes = `"collection":"likes","where":[{"field":"post","parent":"id"}]`
	joins := []string{
		`{"name":"count",` + likes + `,"count":true}`,
		`{"name":"likes",` + likes + `,"limit":2,"descending":true}`,
		`{"name":"quoted","collection":"posts","where":[{"field":"id","parent":"quote"}],"join":[{"name":"count",` + likes + `,"count":true}]}`,
	}
	f := newFixture(t, loadSocialSchema(1, "by_topic"), records)
	newRequest := func(joins ...string) request {
		return request{template: `{"collection":"posts","where":[{"field":"topic","value":"t"}],"order_by":["created_at"],"join":[` + strings.Join(joins, ",") + `]}`}
	}
	expected := f.read(newRequest(joins...)).Page().Decode().([]any)
	first, last := expected[0].(fields), expected[2].(fields)
	checkEqual(t, "counts", []any{first["count"], len(first["likes"].([]any)), last["count"], last["quoted"].(fields)["count"]}, []int{3, 2, 0, 3})
	for _, order := range [][3]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		r := newRequest(joins[order[0]], joins[order[1]], joins[order[2]])
		checkEqual(t, fmt.Sprint("order ", order), f.read(r).Page().Decode(), expected)
		checkEqual(t, fmt.Sprint("bypassed, order ", order), f.read(r.withBypass()).Page().Decode(), expected)
	}
}

func TestOmittedFieldsGiveTheProofOfTheirDefaults(t *testing.T) {
	f := newFixture(t, loadSocialSchema(2, "by_topic"), generateSocialRecords(rand.New(rand.NewPCG(5, 8)), 400))
	omitted := request{template: `{"collection":"posts","where":[{"field":"topic","value":"t0"}],"order_by":["created_at"]}`}
	explicit := request{limit: query.DefaultLimit, template: fmt.Sprintf(`{"collection":"posts","index":"by_topic","where":[{"field":"topic","op":"eq","value":"t0"}],`+
		`"order_by":["created_at"],"descending":false,"limit":%d,"bypass_join_index":false}`, query.DefaultLimit)}
	checkEqual(t, "proof", f.prove(omitted), f.prove(explicit))
	result := f.read(omitted)
	checkEqual(t, "row count and HasMore", []any{result.Page().Len(), result.HasMore()}, []any{query.DefaultLimit, true})
}

func TestPollingReturnsEachNewerPostOnce(t *testing.T) {
	s, r, random := loadSocialSchema(2, "by_topic"), newFeedRequest(socialschema.TopicTimeline, "t", 3), rand.New(rand.NewPCG(3, 6))
	r.cursor = newFixture(t, s, nil).read(r).PreviousCursor()
	var records []schema.Record
	var seen, expected []string
	for block := range 20 {
		// The ids within one block are in any order relative to earlier blocks.
		for range random.IntN(8) {
			number := 100*(block*7%20) + len(records)%100
			records, expected = append(records, newPost(number, "u", "t", block, nil)), append(expected, getPostID(number))
		}
		f := newFixture(t, s, records)
		for hasMore := true; hasMore; {
			result := f.read(r)
			seen, r.cursor, hasMore = append(seen, listIDs(result.Page())...), result.PreviousCursor(), result.HasMore()
		}
	}
	checkEqual(t, "polled posts", slices.Sorted(slices.Values(seen)), slices.Sorted(slices.Values(expected)))
}

func TestEverySubsetOfJoinsAtEveryLimitEqualsEachJoinAlone(t *testing.T) {
	f := newFixture(t, loadSocialSchema(2, "by_topic"), generateSocialRecords(rand.New(rand.NewPCG(4, 7)), 18))
	r := newFeedRequest(socialschema.TopicTimeline, "t0", 0)
	complete := f.read(r).Page().Decode().([]any)
	template := parseTemplate(r.template)
	joins := template.Join
	for subset := range 1 << len(joins) {
		template.Join, r.parameters = nil, fields{"subject": "t0"}
		for index, join := range slices.Backward(joins) {
			if subset>>index&1 == 1 {
				template.Join = append(template.Join, join)
			}
		}
		if r.template = encodeJSON(template); strings.Contains(r.template, `"viewer"`) {
			r.parameters["viewer"] = getUserID(1)
		}
		for r.limit = len(complete) - 1; r.limit <= len(complete)+1; r.limit++ {
			result := f.read(r)
			checkEqual(t, "row count and HasMore", []any{result.Page().Len(), result.HasMore()}, []any{min(r.limit, len(complete)), r.limit < len(complete)})
			for index, row := range result.Page().Decode().([]any) {
				for name, value := range row.(fields) {
					checkEqual(t, name, value, complete[index].(fields)[name])
				}
			}
		}
	}
}

func TestReusedExecutorAllocatesNothing(t *testing.T) {
	f, _ := newCommunityFixture(t)
	var executor query.Executor
	for _, operator := range smallCommunity.listOperators() {
		if operator.parameters["from"] != nil {
			continue // Parsing the text of a timestamp allocates.
		}
		plan, arguments, proof := must(query.NewPlan(f.schema, []byte(operator.template))), must(operator.encodeArguments()), new(trie.Proof)
		if err := proof.Verify(f.prove(operator.request), f.prover.Root()); err != nil {
			t.Fatal(err)
		}
		if count := testing.AllocsPerRun(10, func() { must(executor.Execute(plan, arguments, nil, proof)).CountDocumentBytes() }); count > 0 {
			t.Errorf("%s: %v allocations, expected 0", operator.name, count)
		}
	}
}
