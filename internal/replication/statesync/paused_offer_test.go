package statesync

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// The first source that is asked for its offer never answers. Only requests for chunks are hedged.
func TestKnownIssueSourceThatPausesDuringItsOfferDelaysASync(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	serve, genesis := serveFrom(newSource(t, voters, testHeight, "value")), newGenesis(t, voters)
	synctest.Test(t, func(t *testing.T) {
		var hasPaused atomic.Bool
		fetcher := &Fetcher{
			Genesis: genesis, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {},
			Call: func(ctx context.Context, _ uint32, request []byte) ([]byte, error) {
				if request[0] == requestOffer && !hasPaused.Swap(true) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return serve(request)
			},
		}
		start := time.Now()
		if _, err := fetcher.Fetch(t.Context(), t.TempDir(), []uint32{0, 1, 2}); err != nil || time.Since(start) < 30*time.Second {
			t.Errorf("the sync took %v with error %v, expected success after 30s while the known issue exists", time.Since(start), err)
		}
	})
}
