package mobile

import (
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/proofjoin/proofjoin"
)

// Key signs the writes of one account.
type Key struct{ key *proofjoin.Key }

// Signer is a private key that stays with the platform.
type Signer interface {
	// Sign returns the signature of message: for P-256 that of ECDSA with SHA-256, in ASN.1 DER. It may block.
	Sign(message []byte) ([]byte, error)
}

// GenerateKey returns a new Ed25519 key in memory.
func GenerateKey(account string) *Key { return &Key{proofjoin.GenerateKey(account)} }

// ParseKey decodes the text of a key file.
func ParseKey(text string) (*Key, error) {
	key, err := proofjoin.ParseKey([]byte(text))
	if err != nil {
		return nil, encodeError(err)
	}
	return &Key{key}, nil
}

// WrapSigner returns the key of signer. publicKey is its P-256 or Ed25519 key as an X.509 SubjectPublicKeyInfo in DER.
func WrapSigner(account string, publicKey []byte, signer Signer) (*Key, error) {
	// The binding lends the bytes only for this call.
	parsed, err := x509.ParsePKIXPublicKey(slices.Clone(publicKey))
	if err != nil {
		return nil, encodeError(fmt.Errorf("publicKey is not a SubjectPublicKeyInfo in DER: %w", err))
	} else if signer == nil {
		return nil, encodeError(errors.New("signer is null"))
	}
	key, err := proofjoin.NewSignerKey(account, messageSigner{parsed, signer})
	if err != nil {
		return nil, encodeError(err)
	}
	return &Key{key}, nil
}

// Account returns the account for which k signs.
func (k *Key) Account() string { return k.key.Account }

// PublicKey returns what the account must list, in hexadecimal.
func (k *Key) PublicKey() string { return k.key.PublicKey().String() }

// Format returns the text of the key file, which is secret. That of a key from WrapSigner has no private key.
func (k *Key) Format() string { return string(k.key.Marshal()) }

// messageSigner is a crypto.MessageSigner, because the Secure Enclave's API and the Android Keystore hash the message themselves.
type messageSigner struct {
	publicKey crypto.PublicKey
	signer    Signer
}

func (s messageSigner) Public() crypto.PublicKey { return s.publicKey }

func (messageSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (s messageSigner) SignMessage(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return s.signer.Sign(message)
}
