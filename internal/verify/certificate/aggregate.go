package certificate

import (
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Aggregate is the sum of some voters' signatures of one header. Its point is on the curve. The
// subgroup check costs a hundred times as much as an addition, so SignerSet.VerifyAggregate does it
// once for the sum.
type Aggregate struct {
	Signers Bitmap
	point   bls.G1Affine
}

// NewAggregate decodes the signature of signers. An error wraps ErrInvalid.
func NewAggregate(signers Bitmap, signature Signature) (Aggregate, error) {
	point, err := signature.decodePoint()
	if err != nil {
		return Aggregate{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return Aggregate{Signers: signers, point: point}, nil
}

// SignShare returns the key's signature of header, as the aggregate of the signer at position.
func (key *SecretKey) SignShare(header *Header, position int) Aggregate {
	var signers Bitmap
	signers.Add(position)
	share, err := NewAggregate(signers, key.Sign(header))
	if err != nil {
		panic(fmt.Sprintf("a new signature is not a point of G1: %v", err))
	}
	return share
}

// Combine returns the sum of parts, whose signers must be disjoint.
func Combine(parts []Aggregate) Aggregate {
	var result Aggregate
	var sum bls.G1Jac
	for index := range parts {
		sum.AddMixed(&parts[index].point)
		for position := range parts[index].Signers.All() {
			result.Signers.Add(position)
		}
	}
	result.point.FromJacobian(&sum)
	return result
}

// Certify returns the certificate of header with this signature. It checks nothing.
func (a *Aggregate) Certify(header Header) *Certificate {
	return &Certificate{Header: header, Signers: a.Signers, Signature: a.point.Bytes()}
}

// Append appends the signer bitmap and the uncompressed point to destination.
func (a *Aggregate) Append(destination []byte) []byte {
	point := a.point.RawBytes()
	return append(codec.AppendPrefixed(destination, []byte(a.Signers)), point[:]...)
}

// ReadAggregate reads what Aggregate.Append wrote. The reader records any error.
func ReadAggregate(reader *codec.Reader) Aggregate {
	aggregate := Aggregate{Signers: readBitmap(reader)}
	point := &aggregate.point
	if point.X.SetBytesCanonical(reader.ReadBytes(len(Signature{}))) != nil ||
		point.Y.SetBytesCanonical(reader.ReadBytes(len(Signature{}))) != nil ||
		point.IsInfinity() || !point.IsOnCurve() {
		reader.Failf("signature is not an uncompressed point on the curve")
	}
	return aggregate
}
