package statesync

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// Peer 0 reports its height at once, and its disk hangs. The other peers are distant.
func TestNearbyPeerWithAHungDiskDoesNotHideTheOthers(t *testing.T) {
	t.Parallel()
	voters := certificatetest.NewVoters(t, 0, 4)
	serve, genesis := serveFrom(newSource(t, voters, testHeight, "value")), newGenesis(t, voters)
	for delay, attemptCount := range map[time.Duration]int{600 * time.Millisecond: 1, 4 * time.Second: 2} {
		synctest.Test(t, func(t *testing.T) {
			fetcher := &Fetcher{Genesis: genesis, Logger: slog.New(slog.DiscardHandler), Call: func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
				answer := time.After(delay)
				if peer == 0 {
					if answer = nil; string(request) == string(encodeRequest(requestHeight, 0, nil)) {
						return serve(request)
					}
				}
				select {
				case <-answer:
					return serve(request)
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}}
			var err error
			for range attemptCount {
				_, _, err = fetcher.findOffer(t.Context(), []uint32{0, 1, 2})
			}
			if err != nil {
				t.Errorf("attempt %d with a delay of %v: %v", attemptCount, delay, err)
			}
		})
	}
}

func TestTwoOfManyVotersConfirmAPositionInOneAttempt(t *testing.T) {
	t.Parallel()
	const voterCount = 100
	voters := certificatetest.NewVoters(t, 0, voterCount)
	source, genesis := newSource(t, voters, testHeight, "value"), newGenesis(t, voters)
	synctest.Test(t, func(t *testing.T) {
		fetcher := &Fetcher{Genesis: genesis, Call: func(ctx context.Context, peer uint32, request []byte) ([]byte, error) {
			if peer < 2 {
				return serveFrom(source)(request)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}}
		var peers []uint32
		for peer := range uint32(voterCount) {
			peers = append(peers, peer)
		}
		requireNoError(t, fetcher.confirmPosition(t.Context(), source.Metadata, peers))
	})
}
