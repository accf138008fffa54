package workload

import (
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

const (
	retainedPages = 1_000
	retainedLikes = 10_000
)

// WriteKind is the effect of a write.
type WriteKind uint8

// The write kinds, in the order of [WriteMix].
const (
	Like WriteKind = iota
	Unlike
	CreatePost
	DeletePost
	UpdateProfile
	Moderate
)

// Write is one generated write. It holds no text, which [Dataset.WriteText] and [Dataset.WriteProfile] compute.
type Write struct {
	Kind WriteKind
	// User signs the write, except for Moderate, which the admin signs.
	User int
	// Post is zero for UpdateProfile.
	Post PostNumber
	// Topic and Quote are set for CreatePost.
	Topic int
	Quote PostNumber
	// Label is set for Moderate.
	Label int
	// ProfileSeed is set for UpdateProfile.
	ProfileSeed uint32
}

// WriteText returns the text of the post that a CreatePost write creates.
func (d *Dataset) WriteText(write Write) string {
	random := d.newStream(writeText, uint64(write.Post))
	return random.drawText(d.Spec.Dataset.PostTextBytes, d.Spec.Dataset.RealisticText)
}

// WriteProfile returns the profile that an UpdateProfile write stores.
func (d *Dataset) WriteProfile(write Write) (name, bio string) {
	return d.drawProfile(d.newStream(writeText, uint64(write.ProfileSeed)))
}

// ApplyWrite records in model that the block with the given height and timestamp applied a write.
func (d *Dataset) ApplyWrite(model *reference.Model, height uint64, timestamp int64, write Write) {
	owner, post := UserID(write.User), write.Post.ID()
	switch write.Kind {
	case Like:
		model.AddLike(height, reference.Like{Owner: owner, Post: post}, timestamp)
	case Unlike:
		model.DeleteLike(height, reference.Like{Owner: owner, Post: post})
	case CreatePost:
		model.PutPost(height, reference.Post{
			ID: post, Owner: owner, Topic: TopicID(write.Topic), Quote: write.Quote.ID(), Text: d.WriteText(write), CreatedAt: timestamp,
		})
	case DeletePost:
		model.DeletePost(height, post)
	case UpdateProfile:
		name, bio := d.WriteProfile(write)
		model.PutProfile(height, owner, reference.Profile{Name: name, Bio: bio})
	case Moderate:
		model.PutModeration(height, post, int64(write.Label))
	}
}

// GetDocumentKey returns the key of the document that the write changes.
func (w Write) GetDocumentKey() reference.DocumentKey {
	switch w.Kind {
	case Like, Unlike:
		return reference.DocumentKey{Collection: reference.Likes, Owner: UserID(w.User), Post: w.Post.ID()}
	case CreatePost, DeletePost:
		return reference.DocumentKey{Collection: reference.Posts, Post: w.Post.ID()}
	case UpdateProfile:
		return reference.DocumentKey{Collection: reference.Profiles, Owner: UserID(w.User)}
	default:
		return reference.DocumentKey{Collection: reference.Moderation, Post: w.Post.ID()}
	}
}

// MarkUncertain records in model that the write may or may not have been applied, at fromHeight or later.
func (w Write) MarkUncertain(model *reference.Model, fromHeight uint64) {
	if w.Kind != Moderate {
		model.MarkUncertain(fromHeight, UserID(w.User))
	}
	if w.Kind != UpdateProfile {
		model.MarkUncertain(fromHeight, w.Post.ID())
	}
	if w.Kind == CreatePost {
		model.MarkUncertain(fromHeight, TopicID(w.Topic))
	}
}

// userPost is a like, or a post and its author.
type userPost struct {
	user int
	post PostNumber
}

// unlikedPage holds the posts of a page that its viewer did not like.
type unlikedPage struct {
	viewer int
	posts  []PostNumber
}

// Writes draws the writes of one generator process. It is safe for concurrent use.
type Writes struct {
	dataset          *Dataset
	process          Process
	viralProbability float64
	profileRanks     rankDistribution

	mutex  sync.Mutex
	random stream
	// lastSequence is the newest post's number without its process bits.
	lastSequence PostNumber
	// ownPosts holds the acknowledged posts, oldest first.
	ownPosts []userPost
	// viralLikeCounts maps a viral post's index to the number of likes drawn for it.
	viralLikeCounts map[int]int
	// historyDeletions holds every result of drawHistoryDeletion.
	historyDeletions map[deletionKey]bool
	// pages and likes are ring buffers indexed by pageCount and likeCount. A removed like is the zero value.
	pages                                    [retainedPages]unlikedPage
	likes                                    [retainedLikes]userPost
	pageCount, likeCount, removableLikeCount int
}

// NewWrites returns the write generator of a process. writeRate is the writes per second of all processes.
func (d *Dataset) NewWrites(process Process, writeRate float64) *Writes {
	w := &Writes{
		dataset:          d,
		process:          process,
		profileRanks:     newRankDistribution(d.Spec.Writes.ProfileSkew, d.UserCount),
		random:           d.newProcessStream(writeTraffic, process),
		viralLikeCounts:  map[int]int{},
		historyDeletions: map[deletionKey]bool{},
	}
	if writeRate > 0 {
		w.viralProbability = d.Spec.ViralLikeRate(writeRate) / writeRate
	}
	return w
}

// RecordPage notes a verified topic or author page. unliked holds its posts that the viewer did not like.
func (w *Writes) RecordPage(viewer int, unliked []PostNumber) {
	if len(unliked) == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	page := &w.pages[w.pageCount%retainedPages]
	page.viewer, page.posts = viewer, append(page.posts[:0], unliked...)
	w.pageCount++
}

// RecordAcknowledgement notes that a write was applied, so that later writes can refer to it.
func (w *Writes) RecordAcknowledgement(write Write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if write.Kind == CreatePost {
		w.ownPosts = append(w.ownPosts, userPost{write.User, write.Post})
	}
	if write.Kind == Like {
		like := &w.likes[w.likeCount%retainedLikes]
		if like.post == 0 {
			w.removableLikeCount++
		}
		*like = userPost{write.User, write.Post}
		w.likeCount++
	}
}

// DrawWrite returns the next write of a run that began at start, for an arrival at start + elapsed.
func (w *Writes) DrawWrite(start time.Time, elapsed time.Duration) Write {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	d, spec, random := w.dataset, &w.dataset.Spec.Writes, &w.random
	if random.drawBernoulli(w.viralProbability) {
		return w.drawViralLike(elapsed)
	}
	switch kind := WriteKind(random.drawWeighted(spec.Mix.weights())); kind {
	case Unlike:
		return w.drawUnlike()
	case CreatePost:
		return w.drawNewPost(start, elapsed)
	case DeletePost:
		return w.drawDeletion()
	case UpdateProfile:
		return Write{Kind: kind, User: d.users.apply(w.profileRanks.drawRank(random)), ProfileSeed: uint32(random.drawBits())}
	case Moderate:
		return Write{Kind: kind, Post: w.getPost(w.drawPosition(spec.ModerationTarget)).post, Label: random.drawIndex(moderationLabels)}
	default:
		return w.drawLike()
	}
}

// drawPosition draws one of the posts created so far, assuming that every process has created as many as this one.
func (w *Writes) drawPosition(selector PostSelector) int {
	return w.dataset.drawPost(&w.random, selector, w.dataset.PostCount+w.process.Count*len(w.ownPosts))
}

func (w *Writes) getPost(position int) userPost {
	d := w.dataset
	if position >= d.PostCount {
		return w.ownPosts[(position-d.PostCount)/w.process.Count]
	}
	return userPost{d.Post(position).Author, d.PostNumber(position)}
}

func (w *Writes) drawViralLike(elapsed time.Duration) Write {
	d := w.dataset
	post := d.drawViralPost(&w.random, elapsed)
	position := (w.process.Index + w.process.Count*w.viralLikeCounts[post]) % d.UserCount
	w.viralLikeCounts[post]++
	likers := newPermutation(d.newStream(viralLikers, uint64(w.process.Run)<<32|uint64(post)), d.UserCount)
	return Write{Kind: Like, User: likers.apply(position), Post: d.PostNumber(post)}
}

func (w *Writes) drawLike() Write {
	d, random := w.dataset, &w.random
	if random.drawBernoulli(d.Spec.Writes.LikeFromPageProbability) && w.pageCount > 0 {
		page := &w.pages[random.drawIndex(min(w.pageCount, retainedPages))]
		return Write{Kind: Like, User: page.viewer, Post: page.posts[random.drawIndex(len(page.posts))]}
	}
	user := d.users.apply(d.likerRanks.drawRank(random))
	return Write{Kind: Like, User: user, Post: w.getPost(w.drawPosition(d.Spec.Writes.LikeTarget)).post}
}

func (w *Writes) drawUnlike() Write {
	if write, found := w.drawHistoryDeletion(w.dataset.Spec.Writes.HistoryUnlikeProbability, w.dataset.drawStoredLike); found {
		return write
	}
	if w.removableLikeCount == 0 {
		return w.drawLike()
	}
	for {
		if like := &w.likes[w.random.drawIndex(min(w.likeCount, retainedLikes))]; like.post != 0 {
			write := Write{Kind: Unlike, User: like.user, Post: like.post}
			*like = userPost{}
			w.removableLikeCount--
			return write
		}
	}
}

func (w *Writes) drawNewPost(start time.Time, elapsed time.Duration) Write {
	d, spec, random := w.dataset, w.dataset.Spec, &w.random
	milliseconds := max(start.Add(elapsed).UnixMilli(), HistoryEnd/1000)
	w.lastSequence = max(w.lastSequence+1, PostNumber(milliseconds)<<(postSuffixBits-processBits))
	write := Write{
		Kind:  CreatePost,
		Post:  w.lastSequence<<processBits | PostNumber(w.process.Index),
		User:  d.users.apply(d.authorRanks.drawRank(random)),
		Topic: d.topics.apply(d.rotateRank(d.topicRanks.drawRank(random), d.TopicCount, elapsed)),
	}
	switch {
	case !random.drawBernoulli(spec.Dataset.QuoteProbability):
	case spec.Viral.PostCount > 0 && random.drawBernoulli(spec.Viral.QuoteProbability):
		write.Quote = d.PostNumber(d.drawViralPost(random, elapsed))
	default:
		write.Quote = w.getPost(w.drawPosition(spec.Dataset.QuoteTarget)).post
	}
	return write
}

func (w *Writes) drawDeletion() Write {
	if write, found := w.drawHistoryDeletion(w.dataset.Spec.Writes.HistoryDeleteProbability, w.dataset.drawStoredPost); found {
		return write
	}
	firstReserved := w.dataset.PostCount - reservedViralPosts
	// If every draw is reserved, the nearest older post is the most probable outcome of further draws.
	target := w.getPost(firstReserved - 1)
	for range maxRedraws {
		if position := w.drawPosition(w.dataset.Spec.Writes.DeleteTarget); position < firstReserved || position >= w.dataset.PostCount {
			target = w.getPost(position)
			break
		}
	}
	return Write{Kind: DeletePost, User: target.user, Post: target.post}
}
