package reference

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
)

// PageKind selects the entries of a feed.
type PageKind uint8

// The page kinds.
const (
	// TopicTimeline lists the posts of a topic by creation time.
	TopicTimeline PageKind = iota
	// AuthorTimeline lists the posts of a user by creation time.
	AuthorTimeline
	// LikedPosts lists the posts that a user likes, by like time.
	LikedPosts
	// FollowingTimeline lists the posts of the users whom a user follows, by creation time.
	FollowingTimeline
)

// String returns the kind's name in a workload file.
func (k PageKind) String() string {
	return [...]string{"topic_timeline", "author_timeline", "liked_posts", "following_timeline"}[k]
}

// Timeline is an ordered list of posts. Subject is a topic or a user ID.
type Timeline struct {
	Kind    PageKind
	Subject string
}

// Position is the sort key of a timeline entry: the creation time of the post or like, then the post ID.
type Position struct {
	Time   int64
	PostID string
}

// Compare orders positions from oldest to newest.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Time, other.Time), cmp.Compare(p.PostID, other.PostID))
}

// Query is one feed request.
type Query struct {
	Timeline
	// Viewer is the user whose likes the page shows. It may be empty.
	Viewer string
	Limit  int
	// Before restricts the page to older positions. If it is nil, the page starts at the newest entry.
	Before *Position
}

// JoinedPost is a post with everything that a feed joins to it. A nil pointer means that the document is absent.
type JoinedPost struct {
	Post
	LikeCount       int64
	ViewerLiked     bool
	Author          *Profile
	ModerationLabel *int64
}

// Entry is one row of a page.
type Entry struct {
	Position Position
	// Post is nil for a like of an absent post.
	Post *JoinedPost
	// Quoted is nil if the post quotes none or an absent one.
	Quoted *JoinedPost
}

// Page is the answer to a query, newest entry first.
type Page struct {
	Entries []Entry
	// Uncertain reports that a write passed to [Model.MarkUncertain] may affect the page. Entries assumes that the
	// write was not applied, so a different answer is not necessarily wrong.
	Uncertain bool
}

// ReadFeed answers a query on the state after the block at height.
func (m *Model) ReadFeed(height uint64, query Query) Page {
	reader := feedReader{model: m, height: height, query: query}
	before := Position{Time: math.MaxInt64}
	if query.Before != nil {
		before = *query.Before
	}
	var newest []Position
	if query.Kind == FollowingTimeline {
		for _, author := range m.base.ListFollows(query.Subject) {
			newest = reader.mergeTimeline(newest, Timeline{AuthorTimeline, author}, before)
		}
	} else {
		newest = reader.mergeTimeline(nil, query.Timeline, before)
	}
	for _, position := range newest {
		entry := Entry{Position: position, Post: reader.joinPost(position.PostID)}
		if entry.Post != nil && entry.Post.Quote != "" {
			entry.Quoted = reader.joinPost(entry.Post.Quote)
		}
		reader.page.Entries = append(reader.page.Entries, entry)
	}
	return reader.page
}

// listPositions yields the distinct positions older than before that the timeline has at any height, newest first.
func (m *Model) listPositions(timeline Timeline, before Position) iter.Seq[Position] {
	return func(yield func(Position) bool) {
		written := m.timelines[timeline]
		remaining, _ := slices.BinarySearchFunc(written, before, Position.Compare)
		for position := range m.base.ListTimeline(timeline, before) {
			for ; remaining > 0 && written[remaining-1].Compare(position) >= 0; remaining-- {
				if written[remaining-1] != position && !yield(written[remaining-1]) {
					return
				}
			}
			if !yield(position) {
				return
			}
		}
		for _, position := range slices.Backward(written[:remaining]) {
			if !yield(position) {
				return
			}
		}
	}
}

// feedReader builds one page.
type feedReader struct {
	model  *Model
	height uint64
	query  Query
	page   Page
}

func (r *feedReader) checkCertainty(id string) {
	if r.model.isUncertain(r.height, id) {
		r.page.Uncertain = true
	}
}

// mergeTimeline returns the newest query.Limit positions among newest and the entries of timeline that are older
// than before. newest and the result are sorted newest first.
func (r *feedReader) mergeTimeline(newest []Position, timeline Timeline, before Position) []Position {
	r.checkCertainty(timeline.Subject)
	for position := range r.model.listPositions(timeline, before) {
		index := sort.Search(len(newest), func(index int) bool { return newest[index].Compare(position) < 0 })
		if index == r.query.Limit {
			break
		}
		if r.isListed(timeline, position) {
			newest = slices.Insert(newest, index, position)
			newest = newest[:min(len(newest), r.query.Limit)]
		}
	}
	return newest
}

// isListed reports whether timeline has an entry at position, at the reader's height.
func (r *feedReader) isListed(timeline Timeline, position Position) bool {
	r.checkCertainty(position.PostID)
	if timeline.Kind == LikedPosts {
		createdAt, found := r.model.likes.find(r.height, Like{timeline.Subject, position.PostID})
		return found && createdAt == position.Time
	}
	post, found := r.model.posts.find(r.height, position.PostID)
	subject := post.Owner
	if timeline.Kind == TopicTimeline {
		subject = post.Topic
	}
	return found && post.CreatedAt == position.Time && subject == timeline.Subject
}

func (r *feedReader) joinPost(id string) *JoinedPost {
	r.checkCertainty(id)
	post, found := r.model.posts.find(r.height, id)
	if !found {
		return nil
	}
	r.checkCertainty(post.Owner)
	joined := &JoinedPost{Post: post}
	joined.LikeCount, _ = r.model.likeCounts.find(r.height, id)
	_, joined.ViewerLiked = r.model.likes.find(r.height, Like{r.query.Viewer, id})
	if profile, found := r.model.profiles.find(r.height, post.Owner); found {
		joined.Author = &profile
	}
	if label, found := r.model.moderation.find(r.height, id); found {
		joined.ModerationLabel = &label
	}
	return joined
}
