package certifier

import "github.com/proofjoin/proofjoin/internal/verify/certificate"

// Scheme is the expensive cryptography of a Core. Simulations replace it with
// certificatetest.UncheckedScheme.
type Scheme interface {
	SignShare(header *certificate.Header, position int) certificate.Aggregate
	VerifyAggregate(set *certificate.SignerSet, header *certificate.Header, aggregate certificate.Aggregate) error
	Verify(set *certificate.SignerSet, clusterID certificate.ClusterID, received *certificate.Certificate) error
}

// NewScheme returns the BLS12-381 scheme that signs with key.
func NewScheme(key *certificate.SecretKey) Scheme { return blsScheme{key} }

type blsScheme struct{ *certificate.SecretKey }

func (blsScheme) VerifyAggregate(set *certificate.SignerSet, header *certificate.Header, aggregate certificate.Aggregate) error {
	return set.VerifyAggregate(header, aggregate)
}

func (blsScheme) Verify(set *certificate.SignerSet, clusterID certificate.ClusterID, received *certificate.Certificate) error {
	return set.Verify(clusterID, received)
}
