package statesync

import (
	"context"
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/certificate/certificatetest"
)

// The intact voters report the position, and the others an error. One of those may report another position instead.
func TestIntactSignersConfirmAPositionAtAnyQuorum(t *testing.T) {
	for _, test := range []struct {
		voterCount, quorum, requiredCount int
		isContradicted                    bool
	}{
		{4, 3, 2, false}, {3, 3, 2, false}, {5, 5, 3, false}, {12, 12, 7, false},
		{5, 4, 2, false}, {5, 4, 3, true}, {7, 6, 3, false}, {7, 6, 4, true}, {60, 41, 12, false}, {60, 41, 22, true},
	} {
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
				if test.isContradicted && int(peer) == intactCount {
					position := source.Metadata.Position
					position.Index++
					return position.Encode(), nil
				}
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
