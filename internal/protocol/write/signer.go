package write

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrSignerFailed is wrapped by each error that the crypto.Signer of a Signer causes.
var ErrSignerFailed = errors.New("signer failed")

// Signer signs writes with a private key that this process cannot read, such as one in secure hardware.
//
// It verifies each signature, because a replica refuses a whole request, with the writes of other sessions, for an invalid one.
type Signer struct {
	// PublicKey is the key that the account must list.
	PublicKey PublicKey
	// p256Key is nil for an Ed25519 key.
	p256Key *P256Key
	backend crypto.Signer
}

// NewSigner accepts a backend with an Ed25519 or a P-256 key.
func NewSigner(backend crypto.Signer) (*Signer, error) {
	switch key := backend.Public().(type) {
	case ed25519.PublicKey:
		if len(key) != ed25519.PublicKeySize {
			return nil, fmt.Errorf("the Ed25519 public key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
		}
		return &Signer{PublicKey: PublicKey(key), backend: backend}, PublicKey(key).Validate()
	case *ecdsa.PublicKey:
		p256Key, err := NewP256Key(key)
		if err != nil {
			return nil, err
		}
		return &Signer{PublicKey: p256Key.GetPublicKey(), p256Key: p256Key, backend: backend}, nil
	default:
		return nil, fmt.Errorf("the signer's public key is a %T, expected an ed25519.PublicKey or an *ecdsa.PublicKey", key)
	}
}

// Sign is the function Sign for the key of s.
func (s *Signer) Sign(unsigned *Write, clusterID []byte) (*Signed, error) {
	signed, err := encodeUnsigned(unsigned, s.PublicKey, s.p256Key)
	if err != nil {
		return nil, err
	}
	signature, err := s.signMessage(signed.AppendMessage(nil, clusterID))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrSignerFailed, err)
	}
	copy(signed.GetSignature(), signature)
	return signed, nil
}

func (s *Signer) signMessage(message []byte) ([]byte, error) {
	hash := crypto.Hash(0)
	if s.p256Key != nil {
		hash = crypto.SHA256
	}
	signature, err := crypto.SignMessage(s.backend, rand.Reader, message, hash)
	if err == nil && s.p256Key != nil {
		signature, err = convertDERSignature(signature)
	}
	if err == nil && !s.verifySignature(message, signature) {
		err = fmt.Errorf("the signature is not valid for public key %s", s.PublicKey)
	}
	return signature, err
}

func (s *Signer) verifySignature(message, signature []byte) bool {
	if s.p256Key != nil {
		return s.p256Key.verifySignature(message, signature)
	}
	return voi.VerifyWithOptions(s.PublicKey[:], message, signature, &voi.Options{Verify: voi.VerifyOptionsZIP_215})
}
