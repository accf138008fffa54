package statesync

import (
	"context"
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

func TestAMajorityConfirmsAPositionAtAnyQuorum(t *testing.T) {
	for _, test := range []struct{ voterCount, quorum, requiredCount int }{{4, 3, 2}, {3, 3, 2}, {5, 5, 3}, {7, 6, 4}, {12, 12, 7}} {
		voters := certificatetest.NewVoters(t, 0, test.voterCount)
		var err error
		voters.Set, err = certificate.NewSignerSet(0, test.quorum, voters.Set.Signers())
		requireNoError(t, err)
		source := newSource(t, voters, testHeight, "value")
		var peers []uint32
		for peer := range uint32(test.voterCount) {
			peers = append(peers, peer)
		}
		for _, intactCount := range []int{test.requiredCount - 1, test.requiredCount} {
			fetcher := &Fetcher{Genesis: newGenesis(t, voters), Call: func(_ context.Context, peer uint32, request []byte) ([]byte, error) {
				if int(peer) >= intactCount {
					return nil, errors.New("the log is empty")
				}
				return serveFrom(source)(request)
			}}
			metadata := *source.Metadata
			if err := fetcher.confirmPosition(t.Context(), &metadata, peers); (err == nil) != (intactCount == test.requiredCount) {
				t.Errorf("%+v: confirmPosition with %d intact voters returned %v", test, intactCount, err)
			}
		}
	}
}
