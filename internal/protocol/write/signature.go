package write

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// PublicKey is an Ed25519 public key. Its text form is lowercase hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// GetPublicKey returns the public half of privateKey, which has ed25519.PrivateKeySize bytes.
func GetPublicKey(privateKey ed25519.PrivateKey) PublicKey {
	return PublicKey(privateKey[ed25519.SeedSize:])
}

// String returns the text form of k.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error {
	return codec.DecodeHex("public key", k[:], text)
}

// matchesText reports whether text is the hexadecimal form of k, in either case.
func (k *PublicKey) matchesText(text []byte) bool {
	var expected [2 * ed25519.PublicKeySize]byte
	if len(text) != len(expected) {
		return false
	}
	hex.Encode(expected[:], k[:])
	return bytes.Equal(text, expected[:]) || bytes.EqualFold(text, expected[:]) // The first is faster, and usually true.
}

// Validate fails unless k is a curve point of large order. Under ZIP-215, anyone can sign for a key
// of small order, so no account may hold one.
func (k PublicKey) Validate() error {
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&k)); err != nil {
		return fmt.Errorf("public key %s is not a curve point: %w", k, err)
	}
	if point.IsSmallOrder() {
		return fmt.Errorf("public key %s has small order", k)
	}
	return nil
}
