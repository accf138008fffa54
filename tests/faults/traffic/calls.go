package traffic

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/feedcheck"
	"github.com/proofjoin/proofjoin/internal/bench/reference"
	"github.com/proofjoin/proofjoin/internal/bench/workload"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	// One read in bypassDivisor bypasses the join index.
	bypassDivisor = 8
	// One feed in refreshDivisor is read again after refreshDelay, which the replica answers with a delta.
	refreshDivisor = 4
	refreshDelay   = 150 * time.Millisecond
	// One like in toggleDivisor is followed at once, in its session, by an unlike and another like.
	toggleDivisor = 16
	// resolveTimeout is a write's lifetime plus the retention of its result.
	resolveTimeout    = proofjoin.DefaultWriteLifetime + 2*time.Minute
	resolveRetryDelay = 250 * time.Millisecond
	// maxResolveCount keeps the lookups of many failed writes from overloading the cluster.
	maxResolveCount = 256
)

func (t *Traffic) beginCall(s *session) history.Call {
	return history.Call{Client: s.client.name, Session: s.id, Replica: s.client.replica, Start: t.Recorder.Now()}
}

func (t *Traffic) endCall(call *history.Call, err error) {
	if call.End = t.Recorder.Now(); err != nil {
		call.Error = err.Error()
	}
}

func (t *Traffic) drawRequest() workload.Request { return t.reads.DrawSession(time.Since(t.start)) }

// readFeedSession reads a feed and the pages that its viewer requests next, and sometimes refreshes the first page.
func (t *Traffic) readFeedSession(c *client) {
	request := t.drawRequest()
	if t.readPages(c, request); rand.IntN(refreshDivisor) == 0 {
		time.Sleep(refreshDelay)
		t.readFeed(c.getSession(request.Viewer), request)
	}
}

func (t *Traffic) readPages(c *client, request workload.Request) {
	for hasNext := true; hasNext; {
		entries := t.readFeed(c.getSession(request.Viewer), request)
		if len(entries) == 0 {
			return
		}
		var unliked []workload.PostNumber
		for _, entry := range entries {
			if entry.Post != nil && !entry.Post.ViewerLiked {
				unliked = append(unliked, workload.ParsePostID(entry.Post.ID))
			}
		}
		t.writes.RecordPage(request.Viewer, unliked)
		last := entries[len(entries)-1].Position
		request, hasNext = t.reads.DrawNextRequest(request, len(entries), workload.Position{Time: last.Time, Post: workload.ParsePostID(last.PostID)})
	}
}

// readFeed records one read, and returns its entries, or nil if it failed.
func (t *Traffic) readFeed(s *session, request workload.Request) []reference.Entry {
	query := feedcheck.NewFeedQuery(request.Query())
	query.BypassJoinIndex = rand.IntN(bypassDivisor) == 0
	read := t.beginRead(s, request)
	feed, err := social.ReadFeed(context.Background(), s.Session, query)
	return t.endRead(read, feed, err)
}

func (t *Traffic) beginRead(s *session, request workload.Request) *history.Read {
	return &history.Read{Request: request, MaxAge: s.maxAge, Call: t.beginCall(s)}
}

// endRead records read and releases feed. It returns the entries, or nil after an error.
func (t *Traffic) endRead(read *history.Read, feed *social.Feed, err error) []reference.Entry {
	defer t.Recorder.Record(history.Event{Read: read})
	if t.endCall(&read.Call, err); err != nil {
		return nil
	}
	defer feed.Release()
	entries := feedcheck.ConvertFeed(feed)
	read.Height, read.BlockTime, read.StateRoot = feed.Height, history.Time(feed.RootTime.UnixMicro()), binary.BigEndian.Uint64(feed.StateRoot[:])
	read.Digest, read.HasMore, read.IsDelta = reference.ComputeDigest(entries), feed.HasMore(), feed.IsDelta
	return entries
}

// sendWrites sends the next write of the workload, and returns once its outcome is recorded.
func (t *Traffic) sendWrites(c *client) {
	drawn := t.writes.DrawWrite(t.start, time.Since(t.start))
	writes := []workload.Write{drawn}
	if drawn.Kind == workload.Like && rand.IntN(toggleDivisor) == 0 {
		writes = append(writes, workload.Write{Kind: workload.Unlike, User: drawn.User, Post: drawn.Post}, drawn)
	}
	var group sync.WaitGroup
	for _, write := range writes {
		group.Go(t.submitWrite(c.getSession(write.User), write))
	}
	group.Wait()
}

// submitWrite does the first half of Session.Write, and returns the function that does the rest.
func (t *Traffic) submitWrite(s *session, write workload.Write) (wait func()) {
	key := t.AdminKey
	if write.Kind != workload.Moderate {
		key = &proofjoin.Key{Account: workload.UserID(write.User), PrivateKey: workload.DeriveUserKey(t.AdminKey.PrivateKey, write.User)}
	}
	record := &history.Write{Write: write, Outcome: history.NotSent, Call: t.beginCall(s)}
	ctx, cancel := context.WithTimeout(context.Background(), s.client.timeout)
	pending, err := s.Submit(ctx, key, feedcheck.NewOperation(t.Dataset, write))
	record.Signed = t.Recorder.Now()
	return func() {
		defer cancel()
		defer t.Recorder.Record(history.Event{Write: record})
		if err != nil {
			t.endCall(&record.Call, err)
			return
		}
		receipt, err := pending.Wait(ctx)
		if errors.Is(err, proofjoin.ErrUnknownOutcome) {
			t.endCall(&record.Call, err)
			receipt, err = t.resolveWrite(pending.ID())
		} else {
			t.endCall(&record.Call, nil)
		}
		record.Outcome = history.Unknown
		if rejection, isRejected := errors.AsType[*proofjoin.RejectedError](err); isRejected {
			record.Outcome = rejection.Reason
		} else if err == nil {
			record.Outcome, record.Height, record.Position = history.Applied, receipt.Height, receipt.Position
			record.BlockTime = history.Time(receipt.Time.UnixMicro())
			t.writes.RecordAcknowledgement(write)
		}
	}
}

// resolveWrite looks up the final outcome of a write whose call failed.
func (t *Traffic) resolveWrite(id proofjoin.WriteID) (proofjoin.Receipt, error) {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	t.resolveSlots <- struct{}{}
	defer func() { <-t.resolveSlots }()
	for {
		receipt, err := t.general[0].NewSession().Resolve(ctx, id)
		if !errors.Is(err, proofjoin.ErrUnknownOutcome) || !Sleep(ctx, resolveRetryDelay) {
			return receipt, err
		}
	}
}
