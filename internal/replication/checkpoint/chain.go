package checkpoint

import (
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/replication/membership"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Chain is a verified sequence of signer sets that starts at epoch 0. It is immutable.
type Chain struct {
	clusterID certificate.ClusterID
	// transitions[e] leads from sets[e] to sets[e+1].
	sets        []*certificate.SignerSet
	transitions []*certificate.Transition
}

// NewChain returns the chain that holds only the set of epoch 0, which it takes from roster on trust.
func NewChain(roster *membership.Roster) (*Chain, error) {
	genesis, err := certificate.NewSignerSet(0, roster.Genesis.Quorum, roster.Genesis.ListSigners())
	if err != nil {
		return nil, fmt.Errorf("genesis voters: %w", err)
	}
	return &Chain{clusterID: roster.ClusterID, sets: []*certificate.SignerSet{genesis}}, nil
}

// Extend verifies transitions, of which the first ends the chain's last epoch, and returns the
// longer chain.
func (c *Chain) Extend(transitions ...*certificate.Transition) (*Chain, error) {
	extended := &Chain{c.clusterID, slices.Clone(c.sets), slices.Concat(c.transitions, transitions)}
	for _, transition := range transitions {
		next, err := extended.GetSigners().Advance(c.clusterID, transition)
		if err != nil {
			return nil, fmt.Errorf("transition from epoch %d: %w", extended.GetSigners().Epoch(), err)
		}
		extended.sets = append(extended.sets, next)
	}
	return extended, nil
}

// GetSigners returns the set of the last epoch.
func (c *Chain) GetSigners() *certificate.SignerSet { return c.sets[len(c.sets)-1] }

// ListTransitions returns the transitions that end epoch and the later epochs. The caller must not
// modify the slice.
func (c *Chain) ListTransitions(epoch uint64) []*certificate.Transition {
	return c.transitions[min(epoch, uint64(len(c.transitions))):]
}

// verifyTip checks that a set of the chain signed proof, and that the last set signs the next header.
func (c *Chain) verifyTip(proof *certificate.Certificate) error {
	if proof.Header.Epoch >= uint64(len(c.sets)) || proof.Header.NextSignerSetHash != c.GetSigners().Hash() {
		return fmt.Errorf("%w: the header of epoch %d does not match the chain, which ends at epoch %d",
			certificate.ErrInvalid, proof.Header.Epoch, c.GetSigners().Epoch())
	}
	return c.sets[proof.Header.Epoch].Verify(c.clusterID, proof)
}
