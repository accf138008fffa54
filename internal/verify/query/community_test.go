package query_test

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/schema"
)

func loadCommunitySchema() *schema.Schema {
	return must(schema.Parse(must(os.ReadFile("../../../examples/community/schema.json"))))
}

// community is a synthetic data set of about documentCount documents for the example schema. User 0,
// the viewer, follows followCount users and blocks every tenth of those.
type community struct{ documentCount, followCount int }

func (c community) countUsers() int { return max(c.documentCount/100, c.followCount) }
func (c community) countPosts() int { return c.documentCount / 5 }

func getUserID(user int) string { return fmt.Sprintf("u%08x", uint32(user)*2654435761) }
func getPostID(post int) string { return fmt.Sprintf("p%08d", post) }

func getPostTime(post int) time.Time { return time.Unix(1_700_000_000+int64(post), 0).UTC() }

// drawSkewed returns a number below count, of which the smallest are the most frequent.
func drawSkewed(random *rand.Rand, count int) int {
	uniform := random.Float64()
	return int(float64(count) * uniform * uniform * uniform)
}

// generateShard yields the records of the users and posts whose number is shard modulo shardCount.
func (c community) generateShard(shard, shardCount int) iter.Seq[schema.Record] {
	return func(yield func(schema.Record) bool) {
		isOpen := true
		emit := func(collection string, values fields) {
			isOpen = isOpen && yield(schema.Record{Collection: collection, Fields: values})
		}
		for user := shard; isOpen && user < c.countUsers(); user += shardCount {
			emit("users", fields{"id": getUserID(user), "handle": fmt.Sprint("handle", user), "bio": fmt.Sprint(user, strings.Repeat(" bio", 25))})
			if user < c.followCount {
				emit("follows", fields{"owner": getUserID(0), "target": getUserID(user)})
			}
			if user < c.followCount && user%10 == 1 {
				emit("blocks", fields{"owner": getUserID(0), "target": getUserID(user)})
			}
		}
		for post := shard; isOpen && post < c.countPosts(); post += shardCount {
			c.generatePost(post, emit)
		}
	}
}

// generatePost emits a post and, on average, about four other documents.
func (c community) generatePost(post int, emit func(collection string, values fields)) {
	random := rand.New(rand.NewPCG(uint64(post), 2))
	drawUser := func() string { return getUserID(drawSkewed(random, c.countUsers())) }
	id, created := getPostID(post), getPostTime(post)
	values := fields{"id": id, "owner": drawUser(), "created_at": created, "text": fmt.Sprint(post, strings.Repeat(" text", 20))}
	if earlier := getPostID(max(post-1-drawSkewed(random, 50), 0)); random.IntN(3) == 0 {
		values["reply_to"] = earlier
	} else if values["topic"] = fmt.Sprint("topic", drawSkewed(random, 100)); random.IntN(8) == 0 {
		values["quote"] = earlier
	}
	if random.IntN(2) == 0 {
		values["hashtags"] = []string{fmt.Sprint("tag", drawSkewed(random, 100)), fmt.Sprint("tag", drawSkewed(random, 100))}
	}
	emit("posts", values)
	for range drawSkewed(random, 17) {
		emit("likes", fields{"owner": drawUser(), "post": id, "created_at": created})
	}
	if random.IntN(4) == 0 {
		emit("tips", fields{"id": id, "owner": drawUser(), "recipient": values["owner"], "created_at": created, "cents": 1 + random.IntN(500)})
	}
	if random.IntN(20) == 0 {
		emit("moderation", fields{"post": id, "reason": fmt.Sprint("post ", post, " was reported as spam by several users")})
	}
}

type namedRequest struct {
	name string
	request
}

// listOperators returns one query for each operator, with pages of 20 rows.
func (c community) listOperators() []namedRequest {
	const (
		newest  = `"order_by":["created_at"],"descending":true,"limit":20`
		inTopic = `"collection":"posts","where":[{"field":"topic","value":"topic0"}]`
		inRange = `{"field":"created_at","op":"ge","parameter":"from"},{"field":"created_at","op":"lt","parameter":"to"}`
		joins   = `{"name":"author","collection":"users","where":[{"field":"id","parent":"owner"}]},
			{"name":"likes","collection":"likes","where":[{"field":"post","parent":"id"}],"count":true},
			{"name":"moderation","collection":"moderation","where":[{"field":"post","parent":"id"}]},
			{"name":"viewer_like","collection":"likes","where":[{"field":"owner","parameter":"viewer"},{"field":"post","parent":"id"}]}`
		allJoins = `"join":[` + joins + `,{"name":"quoted","collection":"posts","where":[{"field":"id","parent":"quote"}],"join":[` + joins + `]}]`
		excludes = `"exclude":[{"collection":"moderation","where":[{"field":"post","parent":"id"}]},
			{"collection":"blocks","where":[{"field":"owner","parameter":"viewer"},{"field":"target","parent":"owner"}]}]`
		following = `"siblings":[{"name":"follows","collection":"follows","where":[{"field":"owner","parameter":"viewer"}],"limit":1000}],
			"collection":"posts","where":[{"field":"owner","op":"in","sibling":"follows","select":"target"}],`
	)
	viewer, period := fields{"viewer": getUserID(0)}, fields{"from": getPostTime(c.countPosts() / 8), "to": getPostTime(c.countPosts() * 7 / 8)}
	var ids []string
	for number := range 20 {
		ids = append(ids, getPostID(number*c.countPosts()/19))
	}
	newRequest := func(name, members string, parameters fields) namedRequest {
		return namedRequest{name, request{template: "{" + members + "}", parameters: parameters}}
	}
	return []namedRequest{
		newRequest("key", `"collection":"posts","where":[{"field":"id","parameter":"id"}]`, fields{"id": ids[7]}),
		newRequest("unique", `"collection":"users","where":[{"field":"handle","value":"handle5"}],"one":true`, nil),
		newRequest("key_list", `"collection":"posts","where":[{"field":"id","op":"in","parameter":"ids"}]`, fields{"ids": ids}),
		newRequest("equality", inTopic+","+newest, nil),
		newRequest("range", `"collection":"posts","where":[{"field":"topic","value":"topic0"},`+inRange+`],"limit":20`, period),
		newRequest("prefix", `"collection":"users","where":[{"field":"handle","op":"prefix","value":"handle1"}],"limit":20`, nil),
		newRequest("in", `"collection":"posts","where":[{"field":"topic","op":"in","value":["topic0","topic1","topic2"]}],`+newest, nil),
		newRequest("array", `"collection":"posts","where":[{"field":"hashtags","op":"in","value":["tag0","tag1"]}],`+newest, nil),
		newRequest("offset", fmt.Sprintf(`%s,%s,"offset":%d`, inTopic, newest, c.countPosts()/20), nil),
		newRequest("count", `"collection":"posts","where":[{"field":"topic","value":"topic0"},`+inRange+`],"count":true`, period),
		newRequest("sum", `"collection":"tips","where":[{"field":"recipient","value":"`+getUserID(0)+`"},`+inRange+`],"sum":"cents"`, period),
		newRequest("top_k", inTopic+`,"order_by":["like_count"],"descending":true,"limit":20`, nil),
		newRequest("limit_per_parent", inTopic+","+newest+`,"join":[{"name":"replies","collection":"posts",
			"where":[{"field":"reply_to","parent":"id"}],"order_by":["created_at"],"descending":true,"limit":3}]`, nil),
		newRequest("joins", inTopic+","+newest+","+allJoins, viewer),
		newRequest("joins_bypassed", `"bypass_join_index":true,`+inTopic+","+newest+","+allJoins, viewer),
		newRequest("anti_join", inTopic+","+newest+","+excludes, viewer),
		newRequest("following", following+newest+","+allJoins, viewer),
		newRequest("following_anti_join", following+newest+","+excludes+","+allJoins, viewer),
	}
}
