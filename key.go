package proofjoin

import (
	"context"
	"crypto"
	"errors"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/protocol/manifest"
	"github.com/proofjoin/proofjoin/internal/protocol/write"
)

// Key signs the writes of one account. It has the fields Account and PrivateKey, an
// ed25519.PrivateKey, and the methods PublicKey, Marshal and Save.
type Key = manifest.Key

// PublicKey is an Ed25519 public key, or the hash of a P-256 key. Its text form is hexadecimal.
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

// NewSignerKey returns a key for account whose private half stays in signer, such as secure hardware or a key service.
// signer has an Ed25519 or a P-256 key, and gets the whole message if it is a crypto.MessageSigner.
//
// The session's next write waits for signer, and its reads do not. A call that ends meanwhile discards the late signature, so
// signer may be called concurrently. If it fails, or returns an invalid signature, the write fails with ErrSignerFailed and nothing is sent.
func NewSignerKey(account string, signer crypto.Signer) (*Key, error) {
	if signer == nil {
		return nil, fmt.Errorf("%w: signer is nil", ErrInvalidRequest)
	}
	key, err := manifest.NewSignerKey(account, signer)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return key, nil
}

// ErrSignerFailed means that the signer of a key from NewSignerKey returned an error, which is also wrapped, or an invalid signature.
var ErrSignerFailed = write.ErrSignerFailed

func validateKey(key *Key) error {
	if err := manifest.ValidateKey(key); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return nil
}

// signWithKey fails once ctx has ended, because a signer can wait for the user or for a service.
func (c *Client) signWithKey(ctx context.Context, key *Key, unsigned *write.Write) (signed *write.Signed, err error) {
	if key.PrivateKey != nil {
		signed, err = manifest.SignWrite(key, unsigned, c.trust.ClusterID[:])
	} else if ctx.Err() == nil {
		signed, err = c.waitForSigner(ctx, key, *unsigned)
	}
	switch {
	case errors.Is(err, ErrSignerFailed):
		return nil, err
	case ctx.Err() != nil:
		return nil, fmt.Errorf("%w: the call ended before the write was signed (%w)", ErrUnavailable, ctx.Err())
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return signed, nil
}

// waitForSigner leaves the signer running if ctx ends first. Until then, its panic continues on the caller's goroutine.
func (c *Client) waitForSigner(ctx context.Context, key *Key, unsigned write.Write) (*write.Signed, error) {
	var signed *write.Signed
	err := ErrSignerFailed // It remains if the signer ends its goroutine.
	done := make(chan any, 1)
	go func() {
		defer func() { done <- recover() }()
		signed, err = manifest.SignWrite(key, &unsigned, c.trust.ClusterID[:])
	}()
	select {
	case panicValue := <-done:
		if panicValue != nil {
			panic(panicValue)
		}
		return signed, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
