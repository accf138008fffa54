package write

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"encoding/asn1"
	"fmt"
	"math"
	"math/big"
)

const (
	p256KeyDomain = "proofjoin p256 key\x00"
	// p256ScalarBytes is the length of each half of a signature, and of each coordinate.
	p256ScalarBytes = 32
	// p256SignatureWeight is about the time of a P-256 check over that of an Ed25519 check in a batch.
	p256SignatureWeight = 8
)

// P256Key is an uncompressed SEC 1 point and a counter. An account lists it as a PublicKey, which is its hash.
//
// The counter makes that hash an Ed25519 point whose private key nobody knows. So accounts, their stored documents and
// their rules have one kind of key, and no Ed25519 signature is valid for this one. See journal/hardware-keys.md.
type P256Key [1 + 2*p256ScalarBytes + 1]byte

// NewP256Key returns key with the least counter for which an account accepts it.
func NewP256Key(key *ecdsa.PublicKey) (*P256Key, error) {
	if key.Curve != elliptic.P256() {
		return nil, fmt.Errorf("the ECDSA key is of curve %s, expected P-256", key.Params().Name)
	}
	point, err := key.Bytes()
	if err != nil {
		return nil, fmt.Errorf("encode the P-256 key: %w", err)
	}
	// Each counter succeeds with probability 1/2.
	for counter := range math.MaxUint8 + 1 {
		if candidate := P256Key(append(point, byte(counter))); candidate.GetPublicKey().Validate() == nil {
			return &candidate, nil
		}
	}
	return nil, fmt.Errorf("no counter gives P-256 key %x a valid hash", point)
}

// GetPublicKey returns the name of k in an account.
func (k *P256Key) GetPublicKey() PublicKey {
	return sha256.Sum256(append([]byte(p256KeyDomain), k[:]...))
}

// verifySignature is ECDSA with SHA-256, by FIPS 186-5. It accepts s as well as n - s, because hardware returns either,
// and a write's identity excludes its signature.
func (k *P256Key) verifySignature(message, signature []byte) bool {
	key, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), k[:len(k)-1])
	if err != nil {
		return false
	}
	digest := sha256.Sum256(message)
	return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:p256ScalarBytes]), new(big.Int).SetBytes(signature[p256ScalarBytes:]))
}

// convertDERSignature returns r and s of an ASN.1 signature, each in p256ScalarBytes.
func convertDERSignature(encoded []byte) ([]byte, error) {
	var scalars struct{ R, S *big.Int }
	rest, err := asn1.Unmarshal(encoded, &scalars)
	if err != nil || len(rest) > 0 || max(scalars.R.BitLen(), scalars.S.BitLen()) > 8*p256ScalarBytes {
		return nil, fmt.Errorf("the signature of %d bytes is not a P-256 signature in ASN.1 DER", len(encoded))
	}
	signature := make([]byte, 2*p256ScalarBytes)
	scalars.R.FillBytes(signature[:p256ScalarBytes])
	scalars.S.FillBytes(signature[p256ScalarBytes:])
	return signature, nil
}

// IsP256 reports whether the write in data has P256Version, without validating it.
func IsP256(data []byte) bool { return len(data) > 0 && data[0] == P256Version }

// GetSignatureWeight returns the cost of checking the write in data, in Ed25519 signatures of a batch. It only
// divides checks among processors.
func GetSignatureWeight(data []byte) int {
	if IsP256(data) {
		return p256SignatureWeight
	}
	return 1
}
