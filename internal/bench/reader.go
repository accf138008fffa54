package bench

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/feedcheck"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/social"
)

// maxReadsInFlight allows 30,000 feeds/s over a round trip of 130 ms. Each read in flight holds a connection.
// At the limit, later arrivals wait, and the wait is part of their latency.
const maxReadsInFlight = 4096

// The recorder is told each planInterval to expect answers to plannedAnswerRatio of the reads after that interval.
const (
	planInterval       = 100 * time.Millisecond
	plannedAnswerRatio = 0.8
)

// reader sends the feed requests of one process.
type reader struct {
	*generator
	client   *proofjoin.Client
	arrivals *workload.Arrivals
	reads    *workload.Reads

	mutex sync.Mutex
	// paused holds the sessions that continue, in the order in which they become ready.
	paused []readSession
	// followingSessionCounts maps a viewer to the number of sessions that have begun on its following timeline.
	followingSessionCounts map[int]int
}

// readSession is a simulated user between two requests.
type readSession struct {
	session *proofjoin.Session
	request workload.Request
	// height is that of the previous answer, or 0.
	height  uint64
	readyAt time.Time
	// hasNewestPage means that the session has read the page without a cursor.
	hasNewestPage bool
}

func newReader(g *generator, client *proofjoin.Client, arrivals *workload.Arrivals) *reader {
	return &reader{generator: g, client: client, arrivals: arrivals, reads: g.Dataset.NewReads(g.Process), followingSessionCounts: map[int]int{}}
}

// checkDataset reads the newest dataset post, which no run deletes. Its ID and author depend on the seed and scale.
func (r *reader) checkDataset(ctx context.Context) error {
	d := r.Dataset
	post := d.PostCount - 1
	request := workload.Request{
		Kind: reference.AuthorTimeline, Subject: d.Post(post).Author, PageSize: 1,
		Before: workload.Position{Time: d.PostTime(post), Post: d.PostNumber(post) + 1},
	}
	feed, err := social.ReadFeed(ctx, r.client.NewSession(), feedcheck.NewFeedQuery(request.Query()))
	if err != nil {
		return fmt.Errorf("read a first feed: %w", err)
	}
	if feed.Len() == 0 || feed.GetEntry(0).ID() != d.PostNumber(post).ID() {
		return fmt.Errorf("the cluster does not hold the dataset of workload %q at scale %v; create it with `cluster init --workload FILE --scale %[2]v`",
			d.Spec.Name, d.Scale)
	}
	return nil
}

// send reads at a rate from one time until another, or until stop is done, and returns once all reads have finished.
func (r *reader) send(ctx, stop context.Context, clusterRate float64, from, until time.Time) {
	// Senders are reused, because a new goroutine would grow its stack several times in the verifier.
	var senders sync.WaitGroup
	reads, senderCount := make(chan func()), 0
	var plannedUntil time.Time
	drawArrival := func(previous time.Time) time.Time { return previous.Add(r.arrivals.DrawInterval(clusterRate)) }
	for next := drawArrival(from); next.Before(until) && sleepUntil(stop, next); next = drawArrival(next) {
		if next.After(plannedUntil) {
			// Renewing the plan keeps the sample complete although reads fail.
			plannedUntil = next.Add(planInterval)
			r.recorder.planAnswers(int(plannedAnswerRatio * clusterRate / float64(r.Process.Count) * until.Sub(plannedUntil).Seconds()))
		}
		scheduled, session := next, r.takeSession(next)
		read := func() { r.sendRead(ctx, scheduled, session) }
		select {
		case reads <- read:
			continue
		default:
		}
		if senderCount == maxReadsInFlight {
			reads <- read
			continue
		}
		senderCount++
		senders.Go(func() {
			for ; read != nil; read = <-reads {
				read()
			}
		})
	}
	sleepUntil(stop, until)
	close(reads)
	senders.Wait()
}

// takeSession returns the session that has been ready the longest, or a new one.
func (r *reader) takeSession(scheduled time.Time) readSession {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.paused) == 0 || r.paused[0].readyAt.After(scheduled) {
		request := r.reads.DrawSession(scheduled.Sub(r.start))
		if request.Kind == reference.FollowingTimeline {
			r.followingSessionCounts[request.Viewer]++
		}
		return readSession{session: r.client.NewSession(), request: request}
	}
	session := r.paused[0]
	r.paused = r.paused[1:]
	return session
}

// isUnsharedFollowingTimeline reports whether request reads a following timeline that only one session has begun.
// All sessions share the client's proofs, so a second one would make the responses of both smaller than a device gets.
func (r *reader) isUnsharedFollowingTimeline(request workload.Request) bool {
	if request.Kind != reference.FollowingTimeline {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.followingSessionCounts[request.Viewer] == 1
}

func (r *reader) sendRead(ctx context.Context, scheduled time.Time, s readSession) {
	var feed *social.Feed
	err := errNotSent
	if time.Since(scheduled) < r.Timeout {
		feed, err = feedcheck.ReadFeed(ctx, s.session, s.request.Query(), r.BypassJoinIndex)
	}
	call := readCall{timedCall: r.finishCall(scheduled, err)}
	if err != nil {
		r.window.Load().recordRead(call)
		return
	}
	defer feed.Release()
	call.postCount, call.responseBytes, call.proofBytes = feed.Len(), feed.TransferredBytes, feed.ProofBytes
	isNewestPage := s.request.Before == workload.Position{}
	call.requestBytes, call.isFirstRead, call.isRefresh = feed.RequestBytes, s.height == 0, isNewestPage && s.hasNewestPage
	call.isUnsharedFollowingTimeline = r.isUnsharedFollowingTimeline(s.request)
	s.hasNewestPage = s.hasNewestPage || isNewestPage
	call.rootAge, call.checkedRootAge, call.verifyTime = call.finished.Sub(feed.RootTime), feed.CheckTime.Sub(feed.RootTime), feed.VerificationTime
	r.window.Load().recordRead(call)
	r.recorder.recordAnswer(s.request, &feed.Info, call.rootAge, s.height, func() reference.Digest {
		return reference.ComputeDigest(feedcheck.ConvertFeed(feed))
	})
	if feed.Height > r.newestHeight.Load() {
		r.newestHeight.Store(feed.Height)
	}
	if r.WriteRate > 0 && s.request.Kind != reference.LikedPosts {
		r.offerPageToWriter(s.request.Viewer, feed)
	}
	if call.outcome == succeeded {
		r.continueSession(s, feed, call.finished)
	}
}

func (r *reader) offerPageToWriter(viewer int, feed *social.Feed) {
	unliked := make([]workload.PostNumber, 0, social.MaxFeedLimit)
	for post := range feed.Page().All() {
		if post.GetJoin("viewer_like").Len() == 0 {
			// A cluster that was not freshly loaded may hold posts that no generator created. The key of a post is its
			// ID and a terminator, and needs no allocation.
			if number := workload.ParsePostID(bytes.TrimSuffix(post.Key(), []byte{0})); number != 0 {
				unliked = append(unliked, number)
			}
		}
	}
	r.writer.writes.RecordPage(viewer, unliked)
}

func (r *reader) continueSession(s readSession, feed *social.Feed, answered time.Time) {
	var last workload.Position
	if feed.Len() > 0 {
		entry := feed.GetEntry(feed.Len() - 1)
		last = workload.Position{Time: entry.Time().UnixMicro(), Post: workload.ParsePostID(entry.ID())}
	}
	next, continues := r.reads.DrawNextRequest(s.request, feed.Len(), last)
	if !continues {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.paused = append(r.paused, readSession{s.session, next, feed.Height, answered.Add(r.Dataset.Spec.Reads.GetSessionPause()), s.hasNewestPage})
}
