package replica

import (
	"errors"
	"testing"

	"github.com/proofjoin/proofjoin/internal/replication/consensus"
	"github.com/proofjoin/proofjoin/internal/replication/statesync"
)

func TestOfferBelowTheReplicasOwnStateIsRefused(t *testing.T) {
	// The node has an empty log, which rules out no offer.
	node := &consensus.Node{}
	for height, expected := range map[uint64]error{9: statesync.ErrNoSource, 10: nil, 11: nil} {
		if err := checkOffer(node, consensus.Position{Height: height}, 10); !errors.Is(err, expected) {
			t.Errorf("the error for height %d is %v, expected %v", height, err, expected)
		}
	}
}
