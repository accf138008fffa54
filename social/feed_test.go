package social_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/tool/cluster"
	"github.com/proofjoin/proofjoin/internal/tool/cluster/clustertest"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

func TestInvalidFeedQueriesAreRefused(t *testing.T) {
	for _, query := range []social.FeedQuery{
		{}, {Liked: true}, {Topic: "t", Author: "u"}, {Author: "u", Liked: true, Viewer: "u"}, {Topic: "t", Limit: -1}, {Topic: "t", Limit: social.MaxFeedLimit + 1},
	} {
		if _, err := query.Build(); !errors.Is(err, proofjoin.ErrInvalidRequest) {
			t.Errorf("%+v: error is %v, expected ErrInvalidRequest", query, err)
		}
	}
}

func TestFeedsOfTypedWrites(t *testing.T) {
	clustertest.IncludeInShortMode(t)
	client, adminKey := clustertest.OpenClient(t, clustertest.Start(t, cluster.InitOptions{Replicas: 1}), proofjoin.Options{})
	session := client.NewSession()
	receipt, err := session.Write(t.Context(), adminKey,
		social.PutProfile("u1", "Ada", ""), social.Moderate(social.Moderation{Post: "p1", Label: 3, Reason: "spam"}),
		social.PutPost(social.Draft{ID: "p1", Owner: "u1", Topic: "t", Text: "first"}),
		social.PutPost(social.Draft{ID: "p2", Owner: "u2", Topic: "t", Text: "second", Quote: "p1"}),
		social.PutPost(social.Draft{ID: "p3", Owner: "u2", Topic: "t"}), social.DeletePost("p3"),
		social.Like("u1", "p2"), social.Like("u1", "p3"), social.Like("u2", "p1"), social.Like("u2", "p2"), social.Unlike("u2", "p2"))
	if err != nil {
		t.Fatal(err)
	}
	readFeed := func(query social.FeedQuery) *social.Feed {
		feed, err := social.ReadFeed(t.Context(), session, query)
		if err != nil {
			t.Fatal(err)
		}
		return feed
	}

	const expected = `{"height":0,"root_time":0,"certificate":0,"response_bytes":0,"proof_bytes":0,"next_cursor":null,"previous_cursor":0,"posts":[{"id":"p3","deleted":true},` +
		`{"id":"p2","owner":"u2","topic":"t","created_at":0,"text":"second","quote":"p1","like_count":1,"viewer_liked":true,"author":null,"moderation":null,` +
		`"quoted":{"id":"p1","owner":"u1","topic":"t","created_at":0,"text":"first","like_count":1,"viewer_liked":false,` +
		`"author":{"id":"u1","owner":"u1","name":"Ada","bio":""},"moderation":{"post":"p1","label":3,"reason":"spam"}}}]}`
	variable := regexp.MustCompile(`("(?:height|root_time|certificate|\w+_bytes|previous_cursor|created_at)":)[^,]+`)
	for _, bypass := range []bool{false, true} {
		text, err := json.Marshal(readFeed(social.FeedQuery{Liked: true, Viewer: "u1", BypassJoinIndex: bypass}))
		if actual := variable.ReplaceAllString(string(text), "${1}0"); err != nil || actual != expected {
			t.Errorf("bypass %v: error %v, feed\n%s, expected\n%s", bypass, err, actual, expected)
		}
	}

	for postID, expectedIDs := range map[string][]string{"": nil, "p2": {"p1"}, "p2\x00": {"p2", "p1"}} {
		feed := readFeed(social.FeedQuery{Topic: "t", Cursor: social.NewCursor(receipt.Time, postID)})
		var ids []string
		for index := range feed.Len() {
			entry := feed.GetEntry(index)
			if ids = append(ids, entry.ID()); entry.ViewerLiked() || !entry.Time().Equal(receipt.Time) {
				t.Errorf("entry %q is liked without a viewer, or its time %v is not %v", entry.ID(), entry.Time(), receipt.Time)
			}
		}
		if !slices.Equal(ids, expectedIDs) {
			t.Errorf("entries after %q are %q, expected %q", postID, ids, expectedIDs)
		}
	}
}

func TestFeedOfASchemaWithoutABundledFieldIsRefused(t *testing.T) {
	schemaJSON := bytes.Replace([]byte(socialschema.JSON), []byte(`"bio"`), []byte(`"about"`), 1)
	client, _ := clustertest.OpenClient(t, clustertest.Start(t, cluster.InitOptions{Replicas: 1, SchemaJSON: schemaJSON}), proofjoin.Options{})
	for _, query := range []social.FeedQuery{{Topic: "t"}, {Liked: true, Viewer: "u"}} {
		if _, err := social.ReadFeed(t.Context(), client.NewSession(), query); !errors.Is(err, proofjoin.ErrInvalidRequest) || !strings.Contains(err.Error(), `"bio"`) {
			t.Errorf("%+v: error is %v, expected ErrInvalidRequest for the field bio", query, err)
		}
	}
}
