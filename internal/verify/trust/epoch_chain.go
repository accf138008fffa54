package trust

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// EpochChain holds the signer sets from that of cluster.json on. Unlike a Store it keeps the retired ones: what they have
// signed must not reach an app, but it is evidence of what they have signed.
type EpochChain struct {
	clusterID certificate.ClusterID
	// transitions[i] leads from sets[i] to sets[i+1].
	sets        []*certificate.SignerSet
	transitions []*certificate.Transition
}

// NewEpochChain returns a chain that trusts signers.
func NewEpochChain(clusterID certificate.ClusterID, signers *certificate.SignerSet) *EpochChain {
	return &EpochChain{clusterID: clusterID, sets: []*certificate.SignerSet{signers}}
}

// GetFirstEpoch returns the epoch of cluster.json.
func (c *EpochChain) GetFirstEpoch() uint64 { return c.sets[0].Epoch() }

// Verify checks received against the set of its epoch. Without that set it fails with ErrEarlierEpoch or ErrLaterEpoch.
func (c *EpochChain) Verify(received *certificate.Certificate) error {
	switch epoch, first := received.Header.Epoch, c.GetFirstEpoch(); {
	case epoch < first:
		return fmt.Errorf("%w: its epoch is %d, and that of cluster.json is %d", ErrEarlierEpoch, epoch, first)
	case epoch-first >= uint64(len(c.sets)):
		return fmt.Errorf("%w: %d, while the transitions lead to epoch %d", ErrLaterEpoch, epoch, c.sets[len(c.sets)-1].Epoch())
	default:
		return c.sets[epoch-first].Verify(c.clusterID, received)
	}
}

// FindTransition returns the transition that ends epoch, or nil.
func (c *EpochChain) FindTransition(epoch uint64) *certificate.Transition {
	if first := c.GetFirstEpoch(); epoch >= first && epoch-first < uint64(len(c.transitions)) {
		return c.transitions[epoch-first]
	}
	return nil
}

// Advance adds the transition that ends the last epoch.
func (c *EpochChain) Advance(transition *certificate.Transition) error {
	next, err := c.sets[len(c.sets)-1].Advance(c.clusterID, transition)
	if err == nil {
		c.sets, c.transitions = append(c.sets, next), append(c.transitions, transition)
	}
	return err
}
