package main

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	pj "github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/proofjointest"
)

const (
	authorCount    = 5000
	postsPerAuthor = 3
	// The viewer "few" follows one in followStride authors, and the viewer "all" follows each.
	followStride = 10
	// maxPollBytes is a quarter of the proof of a poll of "few" without activity sets.
	maxPollBytes    = 30_000
	activitySetSpan = (1 << 20) * time.Microsecond
	// These are the index by_owner of posts in the text of FetchSchema.
	indexWithSets    = `{"name":"by_owner","fields":["owner","created_at"],"activity_sets":true}`
	indexWithoutSets = `{"name":"by_owner","fields":["owner","created_at"]}`
)

// timeline writes posts whose ids grow with their time.
type timeline struct {
	*testing.T
	*proofjointest.Cluster
	postCount int
}

func getAuthor(number int) string { return fmt.Sprint("author", number*7919%authorCount) }

func (l *timeline) writeAll(operations []pj.Operation) {
	l.Helper()
	for batch := range slices.Chunk(operations, 1000) {
		if _, err := l.Session.Write(l.Context(), l.AdminKey, batch...); err != nil {
			l.Fatal(err)
		}
	}
}

// newPost returns the write of the next post, and its id.
func (l *timeline) newPost(owner string, quote any) (pj.Operation, string) {
	l.postCount++
	id := fmt.Sprintf("p%06d", l.postCount)
	return pj.Put("posts", pj.Fields{"id": id, "owner": owner, "quote": quote, "text": "A post whose text is long enough to be hashed: " + id}), id
}

func (l *timeline) readHome(session *pj.Session, viewer, cursor string) (result *pj.Result, ids []string) {
	l.Helper()
	result, err := session.Query(l.Context(), buildHome().Bind("viewer", viewer).WithCursor(cursor))
	if err != nil {
		l.Fatal(err)
	}
	for post := range result.Page().All() {
		ids = append(ids, post.GetString("id"))
	}
	return result, ids
}

// replaceInSchema replaces the first occurrence of oldText in the cluster's schema, and waits for the tasks of that change.
func (l *timeline) replaceInSchema(oldText, newText string) {
	l.Helper()
	schemaJSON, err := l.Session.FetchSchema(l.Context())
	if err != nil || !bytes.Contains(schemaJSON, []byte(oldText)) {
		l.Fatalf("the schema is %s with the error %v, expected it to contain %s", schemaJSON, err, oldText)
	}
	l.writeAll([]pj.Operation{pj.SetSchema(bytes.Replace(schemaJSON, []byte(oldText), []byte(newText), 1))})
	if err := l.Session.WaitForSchemaChange(l.Context()); err != nil {
		l.Fatal(err)
	}
}

// checkPolls polls the timeline of "few" while others post, and then after a post of a followed author.
// isWithinLimit compares each empty poll with the same one of a client that has no earlier proof.
func (l *timeline) checkPolls(t *testing.T, isWithinLimit func(poll, whole *pj.Result) bool) {
	uncached, err := pj.Open(l.ManifestPath, pj.Options{ProofCacheBytes: -1})
	if err != nil {
		t.Fatal(err)
	}
	defer uncached.Close()
	first, _ := l.readHome(l.Session, "few", "")
	for _, otherPostCount := range []int{0, 50, 200} {
		var operations []pj.Operation
		for range otherPostCount {
			put, _ := l.newPost(getAuthor(followStride*l.postCount+1+l.postCount%(followStride-1)), nil)
			operations = append(operations, put)
		}
		l.writeAll(operations)
		poll, ids := l.readHome(l.Session, "few", first.PreviousCursor())
		whole, _ := l.readHome(uncached.NewSession(), "few", first.PreviousCursor())
		t.Logf("after %d posts: the request has %d bytes, the response %d, and a whole proof %d", otherPostCount, poll.RequestBytes, poll.ResponseBytes, whole.ResponseBytes)
		if len(ids) > 0 || !isWithinLimit(poll, whole) {
			t.Errorf("after %d posts, the poll has the rows %v; expected none, and sizes within the limit", otherPostCount, ids)
		}
	}
	put, id := l.newPost(getAuthor(followStride), nil)
	l.writeAll([]pj.Operation{put})
	if _, ids := l.readHome(l.Session, "few", first.PreviousCursor()); !slices.Equal(ids, []string{id}) {
		t.Errorf("the poll has the rows %v, expected %s", ids, id)
	}
}

func TestHomeTimelineOnRunningCluster(t *testing.T) {
	l := &timeline{T: t, Cluster: proofjointest.Start(t, proofjointest.Options{Schema: readFile(t, "schema.json")})}
	var operations []pj.Operation
	var newestIDs []string
	for number := range authorCount {
		operations = append(operations, pj.Put("follows", pj.Fields{"owner": "all", "target": getAuthor(number)}))
		if number%followStride == 0 {
			operations = append(operations, pj.Put("follows", pj.Fields{"owner": "few", "target": getAuthor(number)}))
		}
	}
	for number := range postsPerAuthor * authorCount {
		put, id := l.newPost(getAuthor(number), nil)
		operations, newestIDs = append(operations, put), append(newestIDs, id)
	}
	slices.Reverse(newestIDs)
	blocked, blockedID := l.newPost("blocked", nil)
	quoteOfBlocked, _ := l.newPost(getAuthor(1), blockedID)
	quoteOfOther, quoteID := l.newPost(getAuthor(1), newestIDs[0])
	l.writeAll(append(operations, pj.Put("blocks", pj.Fields{"owner": "all", "target": "blocked"}), blocked, quoteOfBlocked, quoteOfOther))

	t.Run("pages of 5,000 follows, without the quote of a blocked author", func(t *testing.T) {
		expected, cursor := append([]string{quoteID}, newestIDs...), ""
		for page := range 3 {
			result, ids := l.readHome(l.Session, "all", cursor)
			t.Logf("page %d: the request has %d bytes and the response %d", page, result.RequestBytes, result.ResponseBytes)
			if expected := expected[page*pageSize:][:pageSize]; !slices.Equal(ids, expected) || result.Sibling("follows").Len() != authorCount {
				t.Fatalf("page %d has %v of %d follows, expected %v of %d", page, ids, result.Sibling("follows").Len(), expected, authorCount)
			}
			cursor = result.NextCursor()
		}
	})

	t.Run("empty polls of 500 follows while others post, without activity sets", func(t *testing.T) {
		l.replaceInSchema(indexWithSets, indexWithoutSets)
		l.checkPolls(t, func(poll, whole *pj.Result) bool {
			return 2*(poll.RequestBytes+poll.ResponseBytes) <= whole.ResponseBytes
		})
	})

	t.Run("the same polls after a backfill of the sets", func(t *testing.T) {
		l.replaceInSchema(indexWithoutSets, indexWithSets)
		// All authors posted within a few seconds, so the polls start in a later activity set, as they would in an app.
		time.Sleep(activitySetSpan)
		newest, _ := l.newPost(getAuthor(0), nil)
		l.writeAll([]pj.Operation{newest})
		l.checkPolls(t, func(poll, whole *pj.Result) bool {
			return 2*poll.ResponseBytes <= whole.ResponseBytes && max(poll.RequestBytes+poll.ResponseBytes, whole.ResponseBytes) <= maxPollBytes
		})
	})
}
