package signedrequest

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"sync"
	"time"
)

const (
	// A challenge is issued for issuePeriod, or until maxUseCount requests have used it. It is accepted for twice that time.
	issuePeriod = 30 * time.Second
	maxUseCount = 1 << 14
)

// ErrNeedsChallenge means that the credential's challenge is not current, or that the credential has been used. The
// refusal carries GetChallenge in ChallengeHeader.
var ErrNeedsChallenge = errors.New("the credential has expired or has been used; sign the request with the challenge of this response")

var errInvalidSignature = errors.New("the credential's signature is not valid for this request")

// challenge remembers the nonces that were signed with value for as long as value is accepted.
type challenge struct {
	value      [nonceBytes]byte
	creation   time.Time
	usedNonces map[[nonceBytes]byte]struct{}
}

// Verifier accepts each credential at most once, and within a minute of its challenge. Only an authorized signer
// makes it store anything. The zero value is ready, and it is safe for concurrent use.
type Verifier struct {
	mutex             sync.Mutex
	current, previous *challenge
}

// GetChallenge returns the value of ChallengeHeader.
func (v *Verifier) GetChallenge() string {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.rotateLocked()
	return hex.EncodeToString(v.current.value[:])
}

func (v *Verifier) rotateLocked() {
	if v.current != nil && time.Since(v.current.creation) < issuePeriod && len(v.current.usedNonces) < maxUseCount {
		return
	}
	v.previous = v.current
	v.current = &challenge{creation: time.Now(), usedNonces: map[[nonceBytes]byte]struct{}{}}
	_, _ = rand.Read(v.current.value[:]) // It never returns an error.
}

// Verify returns nil if header, the value of CredentialHeader, is a new signature of request whose signer passes authorize.
// An error of authorize is returned as it is.
func (v *Verifier) Verify(header string, request Request, authorize func(Signer) error) error {
	c, err := decodeCredential(header)
	if err != nil {
		return err
	}
	if ed25519.VerifyWithOptions(c.signer.PublicKey[:], c.buildMessage(request), c.signature[:], signatureOptions) != nil {
		return errInvalidSignature
	}
	if err := authorize(c.signer); err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.rotateLocked()
	for _, issued := range []*challenge{v.current, v.previous} {
		if issued != nil && issued.accepts(c) {
			issued.usedNonces[c.nonce] = struct{}{}
			return nil
		}
	}
	return ErrNeedsChallenge
}

func (issued *challenge) accepts(c *credential) bool {
	_, isUsed := issued.usedNonces[c.nonce]
	return issued.value == c.challenge && !isUsed && time.Since(issued.creation) < 2*issuePeriod && len(issued.usedNonces) < maxUseCount
}
