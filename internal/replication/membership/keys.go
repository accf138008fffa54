package membership

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/proofjoin/proofjoin/internal/protocol/configfile"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// Names of the key files in a replica's directory.
const (
	KeyFileName      = "replica.key"
	IdentityFileName = "identity.json"
)

// Identity is the public half of a replica's Keys.
type Identity struct {
	// PeerKey authenticates the replica's TLS connections to other replicas.
	PeerKey    write.PublicKey       `json:"peer_key"`
	SigningKey certificate.PublicKey `json:"signing_key"`
	Proof      certificate.Signature `json:"proof_of_possession"`
}

type identityFile struct {
	Version  int      `json:"version"`
	Identity Identity `json:"identity"`
}

// LoadIdentity reads the identity.json at path.
func LoadIdentity(path string) (Identity, error) {
	var file identityFile
	err := loadFile(path, &file, Version)
	return file.Identity, err
}

// Keys are a replica's secret keys.
type Keys struct {
	Peer    ed25519.PrivateKey
	Signing *certificate.SecretKey
}

type keyFile struct {
	Version    int                    `json:"version"`
	PeerSeed   []byte                 `json:"peer_seed"`
	SigningKey *certificate.SecretKey `json:"signing_key"`
}

// CreateKeys generates keys, and writes replica.key with mode 0600 and identity.json to directory,
// which it creates if necessary. It never overwrites a key, and completes a call that wrote only the key.
func CreateKeys(directory string) (Identity, error) {
	keyPath, identityPath := filepath.Join(directory, KeyFileName), filepath.Join(directory, IdentityFileName)
	if _, err := os.Lstat(keyPath); errors.Is(err, os.ErrNotExist) {
		if err := createKeyFile(keyPath); err != nil {
			return Identity{}, err
		}
	}
	keys, err := LoadKeys(directory)
	if err != nil {
		return Identity{}, err
	}
	if existing, err := LoadIdentity(identityPath); err == nil && keys.Matches(existing) {
		return Identity{}, fmt.Errorf("%s already exists", keyPath)
	}
	identity := Identity{write.GetPublicKey(keys.Peer), keys.Signing.PublicKey(), keys.Signing.ProvePossession()}
	return identity, saveFile(identityPath, identityFile{Version, identity}, 0o644)
}

func createKeyFile(path string) error {
	_, peerKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	signingKey, err := certificate.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	directory := filepath.Dir(path)
	if err := configfile.CreateDirectory(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(saveFile(path, keyFile{Version, peerKey.Seed(), signingKey}, 0o600), configfile.SyncDirectory(filepath.Dir(directory)))
}

// LoadKeys reads replica.key in a replica's directory.
func LoadKeys(directory string) (*Keys, error) {
	path := filepath.Join(directory, KeyFileName)
	var file keyFile
	if err := loadFile(path, &file, Version); err != nil {
		return nil, err
	}
	if len(file.PeerSeed) != ed25519.SeedSize || file.SigningKey == nil {
		return nil, fmt.Errorf("%s: expected a peer_seed of %d bytes and a signing_key", path, ed25519.SeedSize)
	}
	return &Keys{ed25519.NewKeyFromSeed(file.PeerSeed), file.SigningKey}, nil
}

// Matches reports whether identity is the public half of k.
func (k *Keys) Matches(identity Identity) bool {
	return write.GetPublicKey(k.Peer) == identity.PeerKey && k.Signing.PublicKey() == identity.SigningKey
}
