package sdk

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/proofjoin/proofjoin"
	"github.com/proofjoin/proofjoin/internal/protocol/api"
)

func TestParseKeyIsTheInverseOfMarshal(t *testing.T) {
	key := proofjoin.GenerateKey("ada")
	parsed, err := proofjoin.ParseKey(key.Marshal())
	requireSuccess(t, err)
	if parsed.Account != key.Account || !parsed.PrivateKey.Equal(key.PrivateKey) {
		t.Errorf("parsed key %s of %q, expected %s of %q", parsed.PublicKey(), parsed.Account, key.PublicKey(), key.Account)
	}
}

// callbackSigner is a crypto.MessageSigner that, like secure hardware, refuses a digest.
type callbackSigner struct {
	publicKey   crypto.PublicKey
	signMessage func(message []byte, options crypto.SignerOpts) ([]byte, error)
}

func (s *callbackSigner) Public() crypto.PublicKey { return s.publicKey }

func (*callbackSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func (s *callbackSigner) SignMessage(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return s.signMessage(message, options)
}

func wrapSigner(backend crypto.Signer) *callbackSigner {
	return &callbackSigner{backend.Public(), func(message []byte, options crypto.SignerOpts) ([]byte, error) {
		return crypto.SignMessage(backend, rand.Reader, message, options)
	}}
}

func generateECDSAKey(t testing.TB, curve elliptic.Curve) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func newSignerKey(t *testing.T, signer crypto.Signer) *proofjoin.Key {
	key, err := proofjoin.NewSignerKey("ada", signer)
	requireSuccess(t, err)
	return key
}

func TestSignerKeysWriteUntilTheirRevocation(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		recoveryKey, session := newSignerKey(t, generateECDSAKey(t, elliptic.P256())), cluster.openSession(proofjoin.Options{})
		cluster.apply(proofjoin.CreateAccount(proofjoin.Account{
			Owner: "ada", Keys: []proofjoin.PublicKey{proofjoin.GenerateKey("ada").PublicKey()}, RecoveryKey: new(recoveryKey.PublicKey()),
		}))
		for name, signer := range map[string]crypto.Signer{
			"P-256 digest": generateECDSAKey(t, elliptic.P256()), "P-256 message": wrapSigner(generateECDSAKey(t, elliptic.P256())),
			"Ed25519": wrapSigner(proofjoin.GenerateKey("ada").PrivateKey),
		} {
			key := newSignerKey(t, signer)
			_, err := session.Write(t.Context(), key, putProfile("ada", name))
			requireRejection(t, err, "unknown_key", 0)
			_, err = session.Write(t.Context(), recoveryKey, proofjoin.ReplaceKeys("ada", key.PublicKey()))
			requireSuccess(t, err)
			_, err = session.Write(t.Context(), key, putProfile("ada", name))
			requireSuccess(t, err)
			requireName(t, session, name)
			_, err = session.Write(t.Context(), recoveryKey, proofjoin.ReplaceKeys("ada", proofjoin.GenerateKey("ada").PublicKey()))
			requireSuccess(t, err)
			_, err = session.Write(t.Context(), key, putProfile("ada", "revoked"))
			requireRejection(t, err, "unknown_key", 0)
		}
	})
}

func TestFailedOrLateSignerSendsNothing(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		backend, errCanceled := wrapSigner(generateECDSAKey(t, elliptic.P256())), errors.New("the user canceled")
		session := cluster.openSession(proofjoin.Options{})
		for _, test := range []struct {
			signMessage func([]byte, crypto.SignerOpts) ([]byte, error)
			expected    error
		}{
			{func([]byte, crypto.SignerOpts) ([]byte, error) { return nil, errCanceled }, errCanceled},
			{func([]byte, crypto.SignerOpts) ([]byte, error) { return make([]byte, 64), nil }, proofjoin.ErrSignerFailed},
			{wrapSigner(generateECDSAKey(t, elliptic.P256())).signMessage, proofjoin.ErrSignerFailed},
			{func(message []byte, options crypto.SignerOpts) ([]byte, error) {
				time.Sleep(proofjoin.DefaultTimeout + time.Second)
				return backend.signMessage(message, options)
			}, proofjoin.ErrUnavailable},
		} {
			_, err := session.Write(t.Context(), newSignerKey(t, &callbackSigner{backend.publicKey, test.signMessage}), putProfile("ada", ""))
			requireClass(t, err, test.expected)
		}
		time.Sleep(proofjoin.DefaultTimeout) // The late signature arrives.
		if count := cluster.countRequests(api.WritePath); count > 0 || len(session.ListUnresolved()) > 0 {
			t.Errorf("the client sent %d writes and has %v unresolved, expected none", count, session.ListUnresolved())
		}
	})
}

func TestSignerThatNeverAnswersHoldsNoCallBeyondItsTimeout(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		signer := wrapSigner(generateECDSAKey(t, elliptic.P256()))
		signer.signMessage = func([]byte, crypto.SignerOpts) ([]byte, error) { return nil, sleep(t.Context(), time.Hour) }
		key, session := newSignerKey(t, signer), cluster.startApp(newMemoryStorage(), proofjoin.Options{})
		outbox, err := session.GetOutbox("ada")
		requireSuccess(t, err)
		enqueue(t, outbox, "a", putProfile("ada", "Ada"))
		requireTimeout := func(timeout time.Duration, call func() error) {
			start := time.Now()
			if err := call(); !errors.Is(err, proofjoin.ErrUnavailable) || time.Since(start) > timeout {
				t.Errorf("the error is %v after %v of simulated time, expected a timeout within %v", err, time.Since(start), timeout)
			}
		}
		writeWithin := func(timeout time.Duration, key *proofjoin.Key) {
			requireTimeout(timeout, func() error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := session.Write(ctx, key, putProfile(key.Account, ""))
				return err
			})
		}
		time.AfterFunc(time.Second, func() { writeWithin(time.Second, cluster.admin) })
		writeWithin(proofjoin.DefaultTimeout, key)
		requireTimeout(proofjoin.DefaultWriteLifetime+time.Second, func() error { return outbox.Flush(t.Context(), key, nil) })
	})
}

func TestCallerRecoversThePanicOfASigner(t *testing.T) {
	simulate(t, func(t *testing.T, cluster *fakeCluster) {
		signer, session := wrapSigner(generateECDSAKey(t, elliptic.P256())), cluster.openSession(proofjoin.Options{})
		signer.signMessage = func([]byte, crypto.SignerOpts) ([]byte, error) { panic("signer") }
		defer func() {
			if value := recover(); value != "signer" {
				t.Errorf("the caller recovered %v, expected the signer's panic", value)
			}
			_, err := session.Write(t.Context(), cluster.admin, putProfile("ada", "Ada"))
			requireSuccess(t, err)
		}()
		_, _ = session.Write(t.Context(), newSignerKey(t, signer), putProfile("ada", "Ada"))
	})
}

func TestSignerKeyRefusesOtherCurvesAndHasNoKeyFile(t *testing.T) {
	for _, signer := range []crypto.Signer{nil, generateECDSAKey(t, elliptic.P384()), &callbackSigner{publicKey: "text"}} {
		_, err := proofjoin.NewSignerKey("ada", signer)
		requireClass(t, err, proofjoin.ErrInvalidRequest)
	}
	key := newSignerKey(t, generateECDSAKey(t, elliptic.P256()))
	if _, err := proofjoin.ParseKey(key.Marshal()); err == nil || key.Save(filepath.Join(t.TempDir(), "key")) == nil {
		t.Error("a key with a signer was parsed or saved, expected errors")
	}
}
