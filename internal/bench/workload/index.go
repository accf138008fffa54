package workload

import (
	"iter"
	"runtime"
	"slices"
	"sort"
	"sync"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

// Index presents a dataset to the reference model. It stores the post indexes of every timeline, which takes
// 8 bytes for each post and 4 for each like, and computes the documents on demand.
type Index struct {
	dataset                             *Dataset
	topicPosts, authorPosts, likedPosts postLists
}

// NewIndex enumerates the dataset on all cores.
func (d *Dataset) NewIndex() *Index {
	return &Index{
		dataset: d,
		topicPosts: d.buildPostLists(d.TopicCount, func(_ *UserListGenerator, post int, add func(int)) {
			add(d.Post(post).Topic)
		}),
		authorPosts: d.buildPostLists(d.UserCount, func(_ *UserListGenerator, post int, add func(int)) {
			add(d.Post(post).Author)
		}),
		likedPosts: d.buildPostLists(d.UserCount, func(generator *UserListGenerator, post int, add func(int)) {
			for _, user := range generator.ListLikers(post) {
				add(user)
			}
		}),
	}
}

// postLists holds one ascending list of post indexes for each user or topic, in compressed sparse row form.
type postLists struct {
	starts []int64
	posts  []int32
}

func (l *postLists) get(list int) []int32 { return l.posts[l.starts[list]:l.starts[list+1]] }

// postsPerChunk is the number of consecutive posts that one goroutine of buildPostLists enumerates at a time.
const postsPerChunk = 1 << 12

// buildPostLists calls assign once for each post. assign calls add with each list that holds the post.
func (d *Dataset) buildPostLists(listCount int, assign func(generator *UserListGenerator, post int, add func(list int))) postLists {
	// A chunk holds the lists of its posts in order, and endOfPost after those of each post.
	const endOfPost = -1
	chunks := make([][]int32, (d.PostCount+postsPerChunk-1)/postsPerChunk)
	runInParallel(len(chunks), func(start, end int) {
		generator := d.NewUserListGenerator()
		var buffer []int32
		add := func(list int) { buffer = append(buffer, int32(list)) }
		for index := start; index < end; index++ {
			for post := index * postsPerChunk; post < min((index+1)*postsPerChunk, d.PostCount); post++ {
				assign(generator, post, add)
				add(endOfPost)
			}
			chunks[index], buffer = slices.Clone(buffer), buffer[:0]
		}
	})
	// starts holds each list's length, then its end, and then, once the list is filled backward, its start.
	lists := postLists{starts: make([]int64, listCount+1)}
	for _, chunk := range chunks {
		for _, list := range chunk {
			if list != endOfPost {
				lists.starts[list]++
			}
		}
	}
	for list := range listCount {
		lists.starts[list+1] += lists.starts[list]
	}
	lists.posts = make([]int32, lists.starts[listCount])
	post := int32(d.PostCount)
	for _, chunk := range slices.Backward(chunks) {
		for _, list := range slices.Backward(chunk) {
			if list == endOfPost {
				post--
				continue
			}
			lists.starts[list]--
			lists.posts[lists.starts[list]] = post
		}
	}
	return lists
}

// runInParallel splits 0..count-1 into one range for each core.
func runInParallel(count int, run func(start, end int)) {
	var group sync.WaitGroup
	workers := runtime.GOMAXPROCS(0)
	for worker := range workers {
		group.Go(func() { run(count*worker/workers, count*(worker+1)/workers) })
	}
	group.Wait()
}

// CountAllLikes returns the number of likes in the dataset.
func (x *Index) CountAllLikes() int { return len(x.likedPosts.posts) }

// FindProfile implements [reference.Base].
func (x *Index) FindProfile(owner string) (profile reference.Profile, found bool) {
	user, found := x.dataset.FindUser(owner)
	if found {
		profile.Name, profile.Bio = x.dataset.Profile(user)
	}
	return profile, found
}

// FindPost implements [reference.Base].
func (x *Index) FindPost(id string) (reference.Post, bool) {
	post, found := x.dataset.FindPost(ParsePostID(id))
	if !found {
		return reference.Post{}, false
	}
	fields := x.dataset.Post(post)
	return reference.Post{
		ID: id, Owner: UserID(fields.Author), Topic: TopicID(fields.Topic), Quote: fields.Quote.ID(),
		Text: x.dataset.PostText(post), CreatedAt: x.dataset.PostTime(post),
	}, true
}

// FindLike implements [reference.Base].
func (x *Index) FindLike(like reference.Like) (createdAt int64, found bool) {
	user, userFound := x.dataset.FindUser(like.Owner)
	post, postFound := x.dataset.FindPost(ParsePostID(like.Post))
	if !userFound || !postFound {
		return 0, false
	}
	if _, found := slices.BinarySearch(x.likedPosts.get(user), int32(post)); !found {
		return 0, false
	}
	return x.dataset.LikeTime(user, post), true
}

// FindModeration implements [reference.Base].
func (x *Index) FindModeration(id string) (int64, bool) {
	post, found := x.dataset.FindPost(ParsePostID(id))
	if !found {
		return 0, false
	}
	label, found := x.dataset.Moderation(post)
	return int64(label), found
}

// CountLikes implements [reference.Base].
func (x *Index) CountLikes(id string) int64 {
	post, found := x.dataset.FindPost(ParsePostID(id))
	if !found {
		return 0
	}
	return int64(x.dataset.LikeCount(post))
}

// ListFollows implements [reference.Base].
func (x *Index) ListFollows(owner string) (targets []string) {
	if user, found := x.dataset.FindUser(owner); found {
		for _, followed := range x.dataset.NewUserListGenerator().ListFollowedUsers(user) {
			targets = append(targets, UserID(followed))
		}
	}
	return targets
}

// ListTimeline implements [reference.Base].
func (x *Index) ListTimeline(timeline reference.Timeline, before reference.Position) iter.Seq[reference.Position] {
	length, getPosition := x.openTimeline(timeline)
	return func(yield func(reference.Position) bool) {
		count := sort.Search(length, func(index int) bool { return getPosition(index).Compare(before) >= 0 })
		for index := count - 1; index >= 0; index-- {
			if !yield(getPosition(index)) {
				return
			}
		}
	}
}

// openTimeline gives random access to a timeline's positions, oldest first.
func (x *Index) openTimeline(timeline reference.Timeline) (length int, getPosition func(int) reference.Position) {
	d := x.dataset
	var posts []int32
	user, isUser := d.FindUser(timeline.Subject)
	topic, isTopic := d.FindTopic(timeline.Subject)
	switch {
	case timeline.Kind == reference.TopicTimeline && isTopic:
		posts = x.topicPosts.get(topic)
	case timeline.Kind == reference.AuthorTimeline && isUser:
		posts = x.authorPosts.get(user)
	case timeline.Kind == reference.LikedPosts && isUser:
		var positions []reference.Position
		for _, post := range x.likedPosts.get(user) {
			positions = append(positions, reference.Position{Time: d.LikeTime(user, int(post)), PostID: d.PostNumber(int(post)).ID()})
		}
		slices.SortFunc(positions, reference.Position.Compare)
		return len(positions), func(index int) reference.Position { return positions[index] }
	}
	return len(posts), func(index int) reference.Position {
		post := int(posts[index])
		return reference.Position{Time: d.PostTime(post), PostID: d.PostNumber(post).ID()}
	}
}
