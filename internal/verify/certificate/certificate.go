package certificate

import (
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// MaxCertificateBytes is the largest size of an encoded certificate.
const MaxCertificateBytes = HeaderBytes + 2 + MaxSigners/8 + len(Signature{})

// Certificate is a header with the aggregate signature of a quorum. Nothing in it is authentic
// until SignerSet.Verify accepts it.
type Certificate struct {
	Header    Header
	Signers   Bitmap
	Signature Signature
}

// Append appends the certificate's encoding to destination.
func (c *Certificate) Append(destination []byte) []byte {
	destination = codec.AppendPrefixed(c.Header.Append(destination), []byte(c.Signers))
	return append(destination, c.Signature[:]...)
}

// Decode decodes exactly one certificate, which does not alias data. It does no curve arithmetic.
func Decode(data []byte) (*Certificate, error) {
	return decodeExactly(data, readCertificate)
}

func readCertificate(reader *codec.Reader) *Certificate {
	certificate := &Certificate{Header: ReadHeader(reader), Signers: readBitmap(reader)}
	reader.ReadInto(certificate.Signature[:])
	return certificate
}

// Verify returns nil only if a quorum of s signed the certificate's header for this cluster and for
// the epoch of s. It does not check the header's age. Every error wraps ErrInvalid.
func (s *SignerSet) Verify(clusterID ClusterID, certificate *Certificate) error {
	header := &certificate.Header
	if header.ClusterID != clusterID {
		return fmt.Errorf("%w: cluster id is %s, expected %s", ErrInvalid, header.ClusterID, clusterID)
	}
	if count := certificate.Signers.Count(); count < s.quorum {
		return fmt.Errorf("%w: %d signers, expected at least %d", ErrInvalid, count, s.quorum)
	}
	aggregate, err := NewAggregate(certificate.Signers, certificate.Signature)
	if err != nil {
		return err
	}
	return s.VerifyAggregate(header, aggregate)
}

// VerifyAggregate checks that exactly the aggregate's signers signed header, whether or not they
// are a quorum. Every error wraps ErrInvalid.
func (s *SignerSet) VerifyAggregate(header *Header, aggregate Aggregate) error {
	if header.Epoch != s.epoch {
		return fmt.Errorf("%w: epoch is %d, expected %d", ErrInvalid, header.Epoch, s.epoch)
	}
	var sum bls.G2Jac
	for position := range aggregate.Signers.All() {
		if position >= len(s.points) {
			return fmt.Errorf("%w: signer position is %d, expected less than %d", ErrInvalid, position, len(s.points))
		}
		sum.AddMixed(&s.points[position])
	}
	var key bls.G2Affine
	key.FromJacobian(&sum)
	hash := header.Hash()
	if key.IsInfinity() || !aggregate.point.IsInSubGroup() ||
		!checkPairing(&aggregate.point, []bls.G1Affine{hashToPoint(hash[:], signatureDomain)}, []bls.G2Affine{key}) {
		return fmt.Errorf("%w: the signature of %d signers does not match the header at height %d",
			ErrInvalid, aggregate.Signers.Count(), header.Height)
	}
	return nil
}
