package manifest

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// Key is a signing key and the account for which it signs.
type Key struct {
	Account string
	// PrivateKey is nil in a key from NewSignerKey, which has signer instead.
	PrivateKey ed25519.PrivateKey
	signer     *write.Signer
}

type keyFile struct {
	Version int    `json:"version"`
	Account string `json:"account"`
	// PublicKey is there for a person to copy. It must match Seed.
	PublicKey write.PublicKey `json:"public_key"`
	Seed      string          `json:"seed,omitempty"`
}

// GenerateKey returns a new random key for account.
func GenerateKey(account string) *Key {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // It never returns an error.
	return &Key{Account: account, PrivateKey: ed25519.NewKeyFromSeed(seed)}
}

// NewSignerKey returns a key for account that calls backend for each signature.
func NewSignerKey(account string, backend crypto.Signer) (*Key, error) {
	signer, err := write.NewSigner(backend)
	if err != nil {
		return nil, err
	}
	return &Key{Account: account, signer: signer}, nil
}

// ValidateKey fails unless key, which may be nil, makes valid signatures.
func ValidateKey(key *Key) error {
	if key != nil && key.signer != nil {
		return nil
	}
	if key == nil || len(key.PrivateKey) != ed25519.PrivateKeySize {
		return fmt.Errorf("the key is nil or its PrivateKey does not have %d bytes", ed25519.PrivateKeySize)
	}
	// Its signature would be invalid, for which a replica refuses the other writes of the request too.
	if !key.PrivateKey.Equal(ed25519.NewKeyFromSeed(key.PrivateKey.Seed())) {
		return fmt.Errorf("the second half of the PrivateKey of account %q is not the public key of its first half", key.Account)
	}
	return nil
}

// SignWrite is write.Sign for either kind of key.
func SignWrite(key *Key, unsigned *write.Write, clusterID []byte) (*write.Signed, error) {
	if key.signer != nil {
		return key.signer.Sign(unsigned, clusterID)
	}
	return write.Sign(unsigned, clusterID, key.PrivateKey)
}

// ParseKey decodes a key file.
func ParseKey(data []byte) (*Key, error) {
	var file keyFile
	if err := decodeFile(data, &file); err != nil {
		return nil, err
	}
	if file.Account == "" {
		return nil, errors.New(`"account" is missing; expected a key file`)
	}
	seed, err := hex.DecodeString(file.Seed)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf(`"seed" is not %d hexadecimal digits`, 2*ed25519.SeedSize)
	}
	key := &Key{Account: file.Account, PrivateKey: ed25519.NewKeyFromSeed(seed)}
	if key.PublicKey() != file.PublicKey {
		return nil, fmt.Errorf(`"public_key" is %s, but "seed" gives %s`, file.PublicKey, key.PublicKey())
	}
	return key, nil
}

// LoadKey reads and parses the key file at path.
func LoadKey(path string) (*Key, error) { return loadFile(path, ParseKey) }

// PublicKey returns the key that the account must list.
func (k *Key) PublicKey() write.PublicKey {
	if k.signer != nil {
		return k.signer.PublicKey
	}
	return write.GetPublicKey(k.PrivateKey)
}

// Marshal returns the content of the key file, which is secret. That of a key from NewSignerKey has no seed, so ParseKey refuses it.
func (k *Key) Marshal() []byte {
	file := keyFile{Version: Version, Account: k.Account, PublicKey: k.PublicKey()}
	if k.signer == nil {
		file.Seed = hex.EncodeToString(k.PrivateKey.Seed())
	}
	return encodeFile(file)
}

// Save writes a new file that only its owner can read, and fails if path exists.
func (k *Key) Save(path string) error {
	if k.signer != nil {
		return fmt.Errorf("the key of account %q has a signer, expected a private key to save", k.Account)
	}
	return createFile(path, k.Marshal(), 0o600)
}
