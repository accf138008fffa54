package workload

// maxDeletionDraws bounds the time of a write once most of the dataset is deleted.
const maxDeletionDraws = 32

// drawHistoryDeletion returns, with the given probability, a deletion from drawTarget that this process has not drawn
// before: deleting an absent document changes nothing, and would overstate the write rate. It returns false if it
// finds none. At probability 0 it leaves the random stream unchanged, as files without the optional fields require.
func (w *Writes) drawHistoryDeletion(probability float64, drawTarget func(*stream) (Write, bool)) (Write, bool) {
	if probability == 0 || !w.random.drawBernoulli(probability) {
		return Write{}, false
	}
	for range maxDeletionDraws {
		write, found := drawTarget(&w.random)
		if key := (deletionKey{write.Post, int32(write.User), write.Kind}); found && !w.historyDeletions[key] {
			w.historyDeletions[key] = true
			return write, true
		}
	}
	return Write{}, false
}

// deletionKey identifies a deleted post or like.
type deletionKey struct {
	post PostNumber
	user int32
	kind WriteKind
}

// drawStoredPost returns the deletion of a uniformly drawn dataset post that is not reserved.
func (d *Dataset) drawStoredPost(random *stream) (Write, bool) {
	post := random.drawIndex(d.PostCount - reservedViralPosts)
	return Write{Kind: DeletePost, User: d.Post(post).Author, Post: d.PostNumber(post)}, true
}

// drawStoredLike returns the deletion of a dataset like, or false if the drawn post has none. It draws the post in
// proportion to its expected likes, and does not list its likers: [UserListGenerator.ListLikers] draws at least
// likeCount ranks, and each of those is a liker.
func (d *Dataset) drawStoredLike(random *stream) (Write, bool) {
	post := d.posts.apply(d.postRanks.drawRank(random))
	likers := d.newStream(postLikes, uint64(post))
	likeCount := d.drawLikeCount(&likers, post)
	if likeCount == 0 {
		return Write{}, false
	}
	likers.skipDraws(random.drawIndex(likeCount))
	return Write{Kind: Unlike, User: d.users.apply(d.likerRanks.drawRank(&likers)), Post: d.PostNumber(post)}, true
}
