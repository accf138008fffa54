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

func TestOfferIsHedged(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	serve, genesis := serveFrom(newSource(t, voters, testHeight, "value")), newGenesis(t, voters)
	for name, test := range map[string]struct {
		firstDelay, laterDelay, expected time.Duration
		areLaterOffersInvalid            bool
	}{
		"paused source":  {firstDelay: time.Hour, expected: stragglerDelay},
		"narrow link":    {firstDelay: 20 * time.Second, laterDelay: 20 * time.Second, expected: 20 * time.Second},
		"invalid hedges": {firstDelay: 20 * time.Second, areLaterOffersInvalid: true, expected: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var hasRequested atomic.Bool
				fetcher := &Fetcher{
					Genesis: genesis, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int, int) {},
					Call: func(ctx context.Context, _ uint32, request []byte) ([]byte, error) {
						if request[0] != requestOffer {
							return serve(request)
						}
						delay := test.laterDelay
						if !hasRequested.Swap(true) {
							delay = test.firstDelay
						} else if test.areLaterOffersInvalid {
							return []byte("invalid"), nil
						}
						select {
						case <-time.After(delay):
							return serve(request)
						case <-ctx.Done():
							return nil, ctx.Err()
						}
					},
				}
				start := time.Now()
				if _, err := fetcher.Fetch(t.Context(), t.TempDir(), []uint32{0, 1, 2}); err != nil || time.Since(start) != test.expected {
					t.Errorf("the sync took %v with error %v, expected success after %v", time.Since(start), err, test.expected)
				}
			})
		})
	}
}
