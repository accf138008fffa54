// Package reference is a naive model of the social feed, for checking the answers of a cluster.
//
// It imports no other package of this module, so that a bug in the engine cannot hide in both. A [Model] keeps every
// version of every document, so it answers a query at any height. Times are Unix microseconds.
package reference

import (
	"fmt"
	"iter"
	"slices"
	"sort"
)

// Profile is the profile of one user.
type Profile struct{ Name, Bio string }

// Post is a stored post. Quote is empty if it quotes none.
type Post struct {
	ID, Owner, Topic, Text, Quote string
	CreatedAt                     int64
}

// Like identifies one user's like of one post.
type Like struct{ Owner, Post string }

// Base is an immutable set of documents that exists at every height unless a write replaces it.
// It lets a model use a dataset that is too large to copy. Its methods must be safe for concurrent use.
type Base interface {
	FindProfile(owner string) (Profile, bool)
	FindPost(id string) (Post, bool)
	FindLike(like Like) (createdAt int64, found bool)
	FindModeration(post string) (label int64, found bool)
	CountLikes(post string) int64
	// ListFollows returns the distinct users whom owner follows. No write changes them.
	ListFollows(owner string) []string
	// ListTimeline yields the positions of a timeline that are older than before, newest first. Its kind is not FollowingTimeline.
	ListTimeline(timeline Timeline, before Position) iter.Seq[Position]
}

type emptyBase struct{}

func (emptyBase) FindProfile(string) (Profile, bool)  { return Profile{}, false }
func (emptyBase) FindPost(string) (Post, bool)        { return Post{}, false }
func (emptyBase) FindLike(Like) (int64, bool)         { return 0, false }
func (emptyBase) FindModeration(string) (int64, bool) { return 0, false }
func (emptyBase) CountLikes(string) int64             { return 0 }
func (emptyBase) ListFollows(string) []string         { return nil }
func (emptyBase) ListTimeline(Timeline, Position) iter.Seq[Position] {
	return func(func(Position) bool) {}
}

// table holds the versions of one kind of value, in the order in which they were written.
type table[K comparable, V any] struct {
	versions map[K][]version[V]
	findBase func(K) (V, bool)
}

type version[V any] struct {
	height uint64
	value  V
	exists bool
}

func newTable[K comparable, V any](findBase func(K) (V, bool)) table[K, V] {
	return table[K, V]{versions: map[K][]version[V]{}, findBase: findBase}
}

func (t *table[K, V]) find(height uint64, key K) (V, bool) {
	versions := t.versions[key]
	count := sort.Search(len(versions), func(index int) bool { return versions[index].height > height })
	if count == 0 {
		return t.findBase(key)
	}
	return versions[count-1].value, versions[count-1].exists
}

func (t *table[K, V]) store(height uint64, key K, value V, exists bool) {
	versions := t.versions[key]
	if len(versions) > 0 && versions[len(versions)-1].height > height {
		panic(fmt.Sprintf("write of %v at height %d follows one at height %d", key, height, versions[len(versions)-1].height))
	}
	t.versions[key] = append(versions, version[V]{height, value, exists})
}

// Model is the history of the four social collections.
//
// Record writes in execution order: by height, then by position in the block. Record only writes that were applied.
// A write is visible at its height and above. Queries may run concurrently with each other, but not with a write.
type Model struct {
	base       Base
	profiles   table[string, Profile]
	posts      table[string, Post]
	likes      table[Like, int64]
	likeCounts table[string, int64]
	moderation table[string, int64]
	// timelines holds every position that a write ever added, oldest first. A query skips those that do not exist
	// at its height.
	timelines map[Timeline][]Position
	// uncertainFrom maps a post ID, user ID or topic to the lowest height at which an unresolved write may affect it.
	uncertainFrom map[string]uint64
}

// NewModel returns a model that holds the documents of base, or none if base is nil.
func NewModel(base Base) *Model {
	if base == nil {
		base = emptyBase{}
	}
	return &Model{
		base:          base,
		profiles:      newTable(base.FindProfile),
		posts:         newTable(base.FindPost),
		likes:         newTable(base.FindLike),
		likeCounts:    newTable(func(post string) (int64, bool) { return base.CountLikes(post), true }),
		moderation:    newTable(base.FindModeration),
		timelines:     map[Timeline][]Position{},
		uncertainFrom: map[string]uint64{},
	}
}

// PutProfile creates or replaces a profile.
func (m *Model) PutProfile(height uint64, owner string, profile Profile) {
	m.profiles.store(height, owner, profile, true)
}

// DeleteProfile deletes a profile, if it exists.
func (m *Model) DeleteProfile(height uint64, owner string) {
	m.profiles.store(height, owner, Profile{}, false)
}

// PutPost creates or replaces a post.
func (m *Model) PutPost(height uint64, post Post) {
	m.posts.store(height, post.ID, post, true)
	m.addPosition(Timeline{TopicTimeline, post.Topic}, Position{post.CreatedAt, post.ID})
	m.addPosition(Timeline{AuthorTimeline, post.Owner}, Position{post.CreatedAt, post.ID})
}

// DeletePost deletes a post, if it exists. Its likes and moderation record remain.
func (m *Model) DeletePost(height uint64, id string) {
	m.posts.store(height, id, Post{}, false)
}

// AddLike creates a like as a live write does: an existing like keeps its time.
func (m *Model) AddLike(height uint64, like Like, createdAt int64) {
	if _, found := m.likes.find(height, like); !found {
		m.PutLike(height, like, createdAt)
	}
}

// PutLike creates or replaces a like as an import does.
func (m *Model) PutLike(height uint64, like Like, createdAt int64) {
	if _, found := m.likes.find(height, like); !found {
		m.addToLikeCount(height, like.Post, 1)
	}
	m.likes.store(height, like, createdAt, true)
	m.addPosition(Timeline{LikedPosts, like.Owner}, Position{createdAt, like.Post})
}

// DeleteLike deletes a like, if it exists.
func (m *Model) DeleteLike(height uint64, like Like) {
	if _, found := m.likes.find(height, like); found {
		m.addToLikeCount(height, like.Post, -1)
		m.likes.store(height, like, 0, false)
	}
}

// PutModeration creates or replaces the moderation record of a post.
func (m *Model) PutModeration(height uint64, post string, label int64) {
	m.moderation.store(height, post, label, true)
}

// DeleteModeration deletes the moderation record of a post, if it exists.
func (m *Model) DeleteModeration(height uint64, post string) {
	m.moderation.store(height, post, 0, false)
}

// MarkUncertain records that a write with an unknown outcome may have been applied at fromHeight or later.
// ids lists every post ID, user ID and topic that the write names. See [Page.Uncertain].
func (m *Model) MarkUncertain(fromHeight uint64, ids ...string) {
	for _, id := range ids {
		if height, found := m.uncertainFrom[id]; !found || fromHeight < height {
			m.uncertainFrom[id] = fromHeight
		}
	}
}

func (m *Model) addToLikeCount(height uint64, post string, change int64) {
	count, _ := m.likeCounts.find(height, post)
	m.likeCounts.store(height, post, count+change, true)
}

func (m *Model) addPosition(timeline Timeline, position Position) {
	positions := m.timelines[timeline]
	if index, found := slices.BinarySearchFunc(positions, position, Position.Compare); !found {
		m.timelines[timeline] = slices.Insert(positions, index, position)
	}
}
