package archive

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/replication/statesync"
)

// Each offer costs the replica a checkpoint, so the delay between two doubles from minOfferDelay to maxOfferDelay.
const (
	minOfferDelay = 250 * time.Millisecond
	maxOfferDelay = time.Minute
)

// waitForOffer returns the first offer of source that has no BlockingTasks. A snapshot must store all trees of its root, so it cannot omit
// the copies that those tasks remove. It fails if the certified state stops advancing. onWait may be nil.
func waitForOffer(ctx context.Context, source SnapshotSource, previousHeight uint64, onWait func(tasks []string)) (*statesync.ArchiveOffer, error) {
	previous := &statesync.ArchiveOffer{}
	for delay := minOfferDelay; ; delay = min(2*delay, maxOfferDelay) {
		offer, err := source.FetchOffer(ctx, previousHeight)
		if err != nil || len(offer.BlockingTasks) == 0 {
			return offer, err
		}
		if delay == maxOfferDelay && bytes.Equal(offer.Metadata, previous.Metadata) {
			return nil, fmt.Errorf("the state may hold taken-down documents until the tasks %q end, but the replica has no new certificate; "+
				"restore the quorum, or save this state with `proofjoin backup`", offer.BlockingTasks)
		}
		if onWait != nil && !slices.Equal(offer.BlockingTasks, previous.BlockingTasks) {
			onWait(offer.BlockingTasks)
		}
		select {
		case <-time.After(delay):
			previous = offer
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
