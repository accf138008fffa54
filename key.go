package proofjoin

import (
	"crypto/ed25519"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// Key signs the writes of one account. It has the fields Account and PrivateKey, an
// ed25519.PrivateKey, and the methods PublicKey, Marshal and Save.
type Key = manifest.Key

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey = write.PublicKey

// Account maps an owner to its keys and rights. It has the fields Owner, Keys, RecoveryKey, Roles,
// Suspended and WriteLimit.
type Account = write.Account

// GenerateKey returns a new random key for account. It can sign once the account lists its public key.
func GenerateKey(account string) *Key { return manifest.GenerateKey(account) }

// LoadKey reads the key file at path, such as a cluster's admin.key.
func LoadKey(path string) (*Key, error) { return manifest.LoadKey(path) }

// ParseKey is the inverse of Key.Marshal, for an app that keeps the key in a keychain.
func ParseKey(data []byte) (*Key, error) { return manifest.ParseKey(data) }

func validateKey(key *Key) error {
	if key == nil || len(key.PrivateKey) != ed25519.PrivateKeySize {
		return fmt.Errorf("%w: the key is nil or its PrivateKey does not have %d bytes", ErrInvalidRequest, ed25519.PrivateKeySize)
	}
	// Its signature would be invalid, for which a replica refuses the other writes of the request too.
	if !key.PrivateKey.Equal(ed25519.NewKeyFromSeed(key.PrivateKey.Seed())) {
		return fmt.Errorf("%w: the second half of the PrivateKey of account %q is not the public key of its first half", ErrInvalidRequest, key.Account)
	}
	return nil
}
