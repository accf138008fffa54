// Package social is a typed client for the bundled schema: profiles, posts, likes and moderation
// records. ReadFeed returns a page of posts with everything that is joined to it, in one verified
// request. Package socialschema holds the schema and the query templates.
package social

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/verify/query"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/social/socialschema"
)

// MaxFeedLimit is the size of the largest page, and the default.
const MaxFeedLimit = 100

// FeedQuery selects a page, newest first. Exactly one of Topic, Author and Liked is set.
type FeedQuery struct {
	Topic, Author string
	// Liked selects the posts that Viewer likes, by the time of the like.
	Liked bool
	// Viewer is the user whose likes the feed shows. It may be empty unless Liked is set.
	Viewer string
	// Limit is the number of entries. 0 means MaxFeedLimit.
	Limit int
	// Cursor is a feed's NextCursor or PreviousCursor, or comes from NewCursor. "" is the first page.
	Cursor string
	// BypassJoinIndex proves each join from its own tree. The feed is the same and its proof larger.
	BypassJoinIndex bool
}

// getFeedQueries returns the unbound query of each timeline, by the value of BypassJoinIndex.
var getFeedQueries = sync.OnceValues(func() (map[bool][]proofjoin.Query, error) {
	queries := map[bool][]proofjoin.Query{}
	for _, bypass := range []bool{false, true} {
		for timeline := range socialschema.TimelineCount {
			parsed, err := proofjoin.ParseQuery(socialschema.GetFeedTemplate(timeline, bypass))
			if err != nil {
				return nil, err
			}
			queries[bypass] = append(queries[bypass], parsed)
		}
	}
	return queries, nil
})

// Build returns the generic query of q.
func (q FeedQuery) Build() (proofjoin.Query, error) {
	timeline, subject := socialschema.TopicTimeline, q.Topic
	switch {
	case q.Limit < 0 || q.Limit > MaxFeedLimit:
		return proofjoin.Query{}, fmt.Errorf("%w: limit is %d, expected 1 to %d", proofjoin.ErrInvalidRequest, q.Limit, MaxFeedLimit)
	case q.Topic != "" && q.Author == "" && !q.Liked:
	case q.Topic == "" && q.Author != "" && !q.Liked:
		timeline, subject = socialschema.AuthorTimeline, q.Author
	case q.Topic == "" && q.Author == "" && q.Liked && q.Viewer != "":
		timeline, subject = socialschema.LikedTimeline, q.Viewer
	default:
		return proofjoin.Query{}, fmt.Errorf("%w: a feed needs exactly one of a topic, an author, and liked with a viewer", proofjoin.ErrInvalidRequest)
	}
	queries, err := getFeedQueries()
	if err != nil {
		return proofjoin.Query{}, err
	}
	var viewer any
	if q.Viewer != "" {
		viewer = q.Viewer
	}
	return queries[q.BypassJoinIndex][timeline].Bind("subject", subject).Bind("viewer", viewer).WithLimit(q.Limit).WithCursor(q.Cursor), nil
}

// NewCursor returns the cursor of the entries that are older than an entry with this time and post
// id, which need not exist. With an empty postID, those are the entries before entryTime. With a
// post's id followed by "\x00", the page starts at that post.
func NewCursor(entryTime time.Time, postID string) string {
	position := schema.String.AppendComponent(schema.AppendInt(nil, entryTime.UnixMicro()), schema.NewString(postID))
	return base64.RawURLEncoding.EncodeToString(query.NewCursor(position))
}

// Feed is a verified page. It is a view of the response until Release; Posts copies it.
type Feed struct {
	*proofjoin.Result
	isLiked bool
}

// ReadFeed returns a verified page.
func ReadFeed(ctx context.Context, querier proofjoin.Querier, feedQuery FeedQuery) (*Feed, error) {
	built, err := feedQuery.Build()
	if err != nil {
		return nil, err
	}
	result, err := querier.Query(ctx, built)
	if err != nil {
		return nil, err
	}
	return feedQuery.NewCheckedFeed(result)
}

// NewFeed returns the view of an answer to the query of Build.
func (q FeedQuery) NewFeed(result *proofjoin.Result) *Feed { return &Feed{result, q.Liked} }

// WatchFeed yields a verified page, and then the page again after each change, as Session.Watch does.
func WatchFeed(ctx context.Context, session *proofjoin.Session, feedQuery FeedQuery) iter.Seq2[*Feed, error] {
	return func(yield func(*Feed, error) bool) {
		built, err := feedQuery.Build()
		if err != nil {
			yield(nil, err)
			return
		}
		for result, err := range session.Watch(ctx, built) {
			if err != nil {
				yield(nil, err)
			} else if feed, err := feedQuery.NewCheckedFeed(result); !yield(feed, err) || err != nil {
				return
			}
		}
	}
}

// Len returns the number of entries.
func (f *Feed) Len() int { return f.Page().Len() }

// GetEntry returns a view of the entry at index, which is less than Len.
func (f *Feed) GetEntry(index int) Entry {
	row := f.Page().At(index)
	if f.isLiked {
		return Entry{row, row.GetJoin("liked").At(0), true}
	}
	return Entry{row, row, false}
}

// Posts returns a copy of each entry's post.
func (f *Feed) Posts() []Post {
	posts := make([]Post, f.Len())
	for index := range posts {
		posts[index] = f.GetEntry(index).Post()
	}
	return posts
}

// MarshalJSON returns the object that `proofjoin feed --json` prints.
func (f *Feed) MarshalJSON() ([]byte, error) {
	var nextCursor *string
	if cursor := f.NextCursor(); cursor != "" {
		nextCursor = &cursor
	}
	return json.Marshal(struct {
		Height         uint64    `json:"height"`
		RootTime       time.Time `json:"root_time"`
		Certificate    string    `json:"certificate"`
		ResponseBytes  int       `json:"response_bytes"`
		ProofBytes     int       `json:"proof_bytes"`
		NextCursor     *string   `json:"next_cursor"`
		PreviousCursor string    `json:"previous_cursor"`
		Posts          []Post    `json:"posts"`
	}{f.Height, f.RootTime, f.Certificate(), f.ResponseBytes, f.ProofBytes, nextCursor, f.PreviousCursor(), f.Posts()})
}
