package workload

import (
	"sync"
	"time"

	"github.com/proofjoin/proofjoin/internal/bench/reference"
)

// GetSessionPause returns the time from a session's answer until it is ready for its next request.
func (s *ReadSpec) GetSessionPause() time.Duration {
	if s.SessionPauseSeconds == nil {
		return time.Second
	}
	return time.Duration(*s.SessionPauseSeconds * float64(time.Second))
}

// Position is the sort key of a timeline entry. The zero value means no position.
type Position struct {
	Time int64
	Post PostNumber
}

// Request is one feed request.
type Request struct {
	Kind reference.PageKind
	// Subject is a topic index or a user index. For liked posts and a following timeline it equals Viewer.
	Subject, Viewer int
	PageSize        int
	// Before, unless zero, restricts the page to older positions.
	Before Position
}

// Query returns the request with document IDs in place of indexes.
func (r Request) Query() reference.Query {
	query := reference.Query{Timeline: reference.Timeline{Kind: r.Kind}, Viewer: UserID(r.Viewer), Limit: r.PageSize}
	if r.Kind == reference.TopicTimeline {
		query.Subject = TopicID(r.Subject)
	} else {
		query.Subject = UserID(r.Subject)
	}
	if r.Before != (Position{}) {
		query.Before = &reference.Position{Time: r.Before.Time, PostID: r.Before.Post.ID()}
	}
	return query
}

// Reads draws the feed requests of one generator process. It is safe for concurrent use.
type Reads struct {
	dataset                                             *Dataset
	topicRanks, authorRanks, viewerRanks, followerRanks rankDistribution

	mutex  sync.Mutex
	random stream
}

// NewReads returns the read generator of a process.
func (d *Dataset) NewReads(process Process) *Reads {
	return &Reads{
		dataset:       d,
		topicRanks:    newRankDistribution(d.Spec.Reads.TopicSkew, d.TopicCount),
		authorRanks:   newRankDistribution(d.Spec.Reads.AuthorSkew, d.UserCount),
		viewerRanks:   newRankDistribution(d.Spec.Reads.ViewerSkew, d.UserCount),
		followerRanks: newRankDistribution(d.Spec.Reads.ViewerSkew, d.FollowerCount),
		random:        d.newProcessStream(readTraffic, process),
	}
}

// splitStream returns a new stream, so that the caller draws without the mutex.
func (r *Reads) splitStream() stream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return stream{r.random.drawBits()}
}

// DrawSession returns the first request of a new session, at the given time since the start.
func (r *Reads) DrawSession(elapsed time.Duration) Request {
	d, spec, random := r.dataset, r.dataset.Spec, r.splitStream()
	request := Request{
		Viewer:   d.users.apply(r.viewerRanks.drawRank(&random)),
		PageSize: spec.Reads.PageSizes[random.drawIndex(len(spec.Reads.PageSizes))],
	}
	if spec.Viral.PostCount > 0 && random.drawBernoulli(spec.Viral.ReadProbability) {
		post := d.drawViralPost(&random, elapsed)
		request.Kind, request.Subject = reference.AuthorTimeline, d.Post(post).Author
		request.Before = Position{d.PostTime(post), d.PostNumber(post) + 1}
		return request
	}
	request.Kind = reference.PageKind(random.drawWeighted(spec.Reads.Mix.weights()))
	switch request.Kind {
	case reference.TopicTimeline:
		request.Subject = d.topics.apply(d.rotateRank(r.topicRanks.drawRank(&random), d.TopicCount, elapsed))
	case reference.AuthorTimeline:
		request.Subject = d.users.apply(d.rotateRank(r.authorRanks.drawRank(&random), d.UserCount, elapsed))
	case reference.LikedPosts:
		request.Subject = request.Viewer
	case reference.FollowingTimeline:
		request.Viewer = d.users.apply(r.followerRanks.drawRank(&random))
		request.Subject = request.Viewer
	}
	if random.drawBernoulli(spec.Reads.HistoryStartProbability) {
		// Post number 1 is below that of every post, so no entry at exactly this time is included.
		request.Before = Position{HistoryEnd - int64(random.drawUniform()*d.historyMicroseconds), 1}
	}
	return request
}

// DrawNextRequest returns a session's request after a verified answer with entryCount entries, the last one at
// position last. It returns false if the session ends.
func (r *Reads) DrawNextRequest(request Request, entryCount int, last Position) (Request, bool) {
	spec, random := &r.dataset.Spec.Reads, r.splitStream()
	if entryCount == request.PageSize && random.drawBernoulli(spec.NextPageProbability) {
		request.Before = last
		return request, true
	}
	request.Before = Position{}
	return request, random.drawBernoulli(spec.RefreshProbability)
}
