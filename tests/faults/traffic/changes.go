package traffic

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/bench/feedcheck"
	"github.com/proofjoin/proofjoin/social"
	"github.com/proofjoin/proofjoin/tests/faults/history"
)

const (
	watchCount = 8
	// watchInterval separates the answers of a watch whose feed keeps changing.
	watchInterval = 500 * time.Millisecond
	// pagesPerClient is the number of pages after which the follower resumes in another client.
	pagesPerClient = 50
	restartDelay   = 100 * time.Millisecond
)

// follower is the one reader of the change stream.
type follower struct {
	*Traffic
	position  proofjoin.Position
	pageCount int
}

func (f *follower) newQuery() proofjoin.ChangeQuery {
	return proofjoin.ChangeQuery{After: f.position, Collections: socialCollections}
}

// followChanges records pages until ctx ends. It resumes from the saved position after each error.
func (f *follower) followChanges(ctx context.Context) {
	for turn := 0; Sleep(ctx, restartDelay); turn++ {
		for page, err := range f.general[turn%len(f.general)].NewSession().FollowChanges(ctx, f.newQuery()) {
			if errors.Is(err, proofjoin.ErrNotRetained) || errors.Is(err, proofjoin.ErrInvalidRequest) {
				f.Recorder.RecordFailure(fmt.Errorf("follow the change stream: %w", err))
				return
			}
			if err != nil || f.recordPage(page)%pagesPerClient == 0 {
				break
			}
		}
	}
}

// readToEnd records the pages up to the height of auditor, or a later one.
func (f *follower) readToEnd(ctx context.Context, auditor *proofjoin.Session) error {
	for {
		page, err := auditor.ReadChanges(ctx, f.newQuery())
		if err != nil {
			return fmt.Errorf("read the rest of the change stream: %w", err)
		}
		if f.recordPage(page); !page.HasMore {
			return nil
		}
	}
}

// recordPage returns the page's number.
func (f *follower) recordPage(page *proofjoin.ChangePage) int {
	f.position, f.pageCount = page.Position, f.pageCount+1
	recorded := &history.ChangePage{Number: f.pageCount, End: f.Recorder.Now(), Height: page.Height, HasMore: page.HasMore}
	for _, change := range page.Changes {
		if change.Kind == proofjoin.ChangeSchema {
			continue
		}
		described := history.Change{Height: change.Height, IsPut: change.Kind == proofjoin.ChangePut}
		if described.Key, _ = history.DescribeDocument(change.Collection, change.Key); change.Document != nil {
			_, described.Value = history.DescribeDocument(change.Collection, change.Document)
		}
		recorded.Changes = append(recorded.Changes, described)
	}
	f.Recorder.Record(history.Event{ChangePage: recorded})
	return f.pageCount
}

// watchFeed records the answers of one watch until ctx ends, and starts it again after each error.
func (t *Traffic) watchFeed(ctx context.Context, c *client) {
	s, request := c.addSession(t, proofjoin.DefaultMaxAge), t.drawRequest()
	for Sleep(ctx, restartDelay) {
		start := t.Recorder.Now()
		for feed, err := range social.WatchFeed(ctx, s.Session, feedcheck.NewFeedQuery(request.Query())) {
			if ctx.Err() != nil {
				return
			}
			read := t.beginRead(s, request)
			if read.IsWatched = true; err != nil {
				read.Start = start // The wait for a change is not part of a call that succeeds.
			}
			t.endRead(read, feed, err)
			Sleep(ctx, watchInterval)
			start = t.Recorder.Now()
		}
	}
}
