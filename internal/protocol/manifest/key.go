package manifest

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// Key is a signing key and the account for which it signs.
type Key struct {
	Account    string
	PrivateKey ed25519.PrivateKey
}

type keyFile struct {
	Version int    `json:"version"`
	Account string `json:"account"`
	// PublicKey is there for a person to copy. It must match Seed.
	PublicKey write.PublicKey `json:"public_key"`
	Seed      string          `json:"seed"`
}

// GenerateKey returns a new random key for account.
func GenerateKey(account string) *Key {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // It never returns an error.
	return &Key{account, ed25519.NewKeyFromSeed(seed)}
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
	key := &Key{file.Account, ed25519.NewKeyFromSeed(seed)}
	if key.PublicKey() != file.PublicKey {
		return nil, fmt.Errorf(`"public_key" is %s, but "seed" gives %s`, file.PublicKey, key.PublicKey())
	}
	return key, nil
}

// LoadKey reads and parses the key file at path.
func LoadKey(path string) (*Key, error) { return loadFile(path, ParseKey) }

// PublicKey returns the key that the account must list.
func (k *Key) PublicKey() write.PublicKey { return write.GetPublicKey(k.PrivateKey) }

// Marshal returns the content of the key file, which is secret.
func (k *Key) Marshal() []byte {
	return encodeFile(keyFile{Version, k.Account, k.PublicKey(), hex.EncodeToString(k.PrivateKey.Seed())})
}

// Save writes a new file that only its owner can read, and fails if path exists.
func (k *Key) Save(path string) error { return createFile(path, k.Marshal(), 0o600) }
