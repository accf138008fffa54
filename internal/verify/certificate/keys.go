package certificate

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	circl "github.com/cloudflare/circl/ecc/bls12381"
	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Domain separation tags of the standard proof-of-possession ciphersuite with signatures in G1.
const (
	signatureDomain  = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
	possessionDomain = "BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
)

// PublicKey is an uncompressed point of G2, which a verifier loads without a square root. Its text
// form is hexadecimal.
type PublicKey [bls.SizeOfG2AffineUncompressed]byte

// MarshalText implements encoding.TextMarshaler.
func (key PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, key[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler. NewSignerSet validates the point.
func (key *PublicKey) UnmarshalText(text []byte) error {
	return codec.DecodeHex("public key", key[:], text)
}

// decodePoint accepts only the uncompressed encoding of a subgroup element other than the identity.
func (key *PublicKey) decodePoint() (bls.G2Affine, error) {
	var point bls.G2Affine
	if _, err := point.SetBytes(key[:]); err != nil {
		return point, fmt.Errorf("public key: %w", err)
	}
	if point.IsInfinity() {
		return point, errors.New("public key is the identity point")
	}
	if point.RawBytes() != *key {
		return point, errors.New("public key is not in uncompressed form")
	}
	return point, nil
}

// Signature is a compressed point of G1: an aggregate signature or a proof of possession. Its text
// form is hexadecimal.
type Signature [bls.SizeOfG1AffineCompressed]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return codec.DecodeHex("signature", s[:], text) }

// decodePoint accepts only the compressed encoding of a subgroup element other than the identity.
func (s *Signature) decodePoint() (bls.G1Affine, error) {
	var point bls.G1Affine
	if _, err := point.SetBytes(s[:]); err != nil {
		return point, fmt.Errorf("signature is not a compressed point of G1: %w", err)
	}
	if point.IsInfinity() {
		return point, errors.New("signature is the identity point")
	}
	return point, nil
}

// SecretKey is a voter's signing key. Operations on it use CIRCL, whose scalar multiplication takes
// constant time. Operations on public values use gnark-crypto, which is faster and does not.
type SecretKey struct {
	scalar circl.Scalar
}

// GenerateKey derives a key from 64 bytes of random, which is crypto/rand.Reader outside tests.
func GenerateKey(random io.Reader) (*SecretKey, error) {
	// Twice the size of the group order makes the bias of the reduction negligible.
	var seed [2 * circl.ScalarSize]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("generate signing key: %w", err)
	}
	key := new(SecretKey)
	key.scalar.SetBytes(seed[:])
	return key, nil
}

// MarshalText returns the secret scalar as 32 big-endian bytes in hexadecimal.
func (key *SecretKey) MarshalText() ([]byte, error) {
	data, err := key.scalar.MarshalBinary()
	return hex.AppendEncode(nil, data), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (key *SecretKey) UnmarshalText(text []byte) error {
	var data [circl.ScalarSize]byte
	if err := codec.DecodeHex("signing key", data[:], text); err != nil {
		return err
	}
	if err := key.scalar.UnmarshalBinary(data[:]); err != nil {
		return fmt.Errorf("signing key: %w", err)
	}
	if key.scalar.IsZero() == 1 {
		return errors.New("signing key is zero")
	}
	return nil
}

// PublicKey returns the key that verifies this key's signatures.
func (key *SecretKey) PublicKey() PublicKey {
	return PublicKey(key.derivePublicPoint().Bytes())
}

// ProvePossession returns the proof that NewSignerSet requires with the public key.
func (key *SecretKey) ProvePossession() Signature {
	return key.signMessage(key.derivePublicPoint().BytesCompressed(), possessionDomain)
}

// Sign returns the key's signature of header. A voter must sign at most one header per height.
func (key *SecretKey) Sign(header *Header) Signature {
	hash := header.Hash()
	return key.signMessage(hash[:], signatureDomain)
}

func (key *SecretKey) derivePublicPoint() *circl.G2 {
	point := new(circl.G2)
	point.ScalarMult(&key.scalar, circl.G2Generator())
	return point
}

func (key *SecretKey) signMessage(message []byte, domain string) Signature {
	var point circl.G1
	point.Hash(message, []byte(domain))
	point.ScalarMult(&key.scalar, &point)
	return Signature(point.BytesCompressed())
}

// hashToPoint maps a message to G1.
func hashToPoint(message []byte, domain string) bls.G1Affine {
	point, err := bls.HashToG1(message, []byte(domain))
	if err != nil {
		panic(fmt.Sprintf("HashToG1 rejected the constant domain %q: %v", domain, err))
	}
	return point
}

// checkPairing reports whether e(signature, generator) is the product of e(messages[i], keys[i]).
// It appends to both slices.
func checkPairing(signature *bls.G1Affine, messages []bls.G1Affine, keys []bls.G2Affine) bool {
	_, _, _, generator := bls.Generators()
	generator.Neg(&generator)
	valid, err := bls.PairingCheck(append(messages, *signature), append(keys, generator))
	return err == nil && valid
}
