package certificatetest

import (
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// UncheckedScheme is a certifier.Scheme without pairings, for simulations of many replicas. It
// counts signers, and every signature is the same point. Replicas may share one.
type UncheckedScheme struct {
	share certificate.Aggregate
}

// NewUncheckedScheme returns the scheme. It computes one real signature.
func (v *Voters) NewUncheckedScheme() *UncheckedScheme {
	return &UncheckedScheme{share: v.Keys[0].SignShare(new(certificate.Header), 0)}
}

// SignShare returns the fixed point as the share of the signer at position.
func (s *UncheckedScheme) SignShare(_ *certificate.Header, position int) certificate.Aggregate {
	share := s.share
	share.Signers = nil
	share.Signers.Add(position)
	return share
}

// VerifyAggregate accepts every aggregate.
func (*UncheckedScheme) VerifyAggregate(*certificate.SignerSet, *certificate.Header, certificate.Aggregate) error {
	return nil
}

// Verify accepts every certificate that names a quorum.
func (*UncheckedScheme) Verify(set *certificate.SignerSet, _ certificate.ClusterID, received *certificate.Certificate) error {
	if count := received.Signers.Count(); count < set.Quorum() {
		return fmt.Errorf("%w: %d signers, expected at least %d", certificate.ErrInvalid, count, set.Quorum())
	}
	return nil
}
