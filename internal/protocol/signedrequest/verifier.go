package signedrequest

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"time"
)

const (
	// A challenge is issued for issuePeriod, or until maxUseCount requests have used it. It is accepted for twice that time.
	issuePeriod = 30 * time.Second
	maxUseCount = 1 << 14
)

// ErrNeedsChallenge means that none of the credential's challenges is current, or that the credential has been used. The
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
	// A credential can name both challenges, and its nonce is stored with only one.
	if v.current.hasAccepted(c) || v.previous.hasAccepted(c) {
		return ErrNeedsChallenge
	}
	for _, issued := range []*challenge{v.current, v.previous} {
		if issued.isOpen() && slices.Contains(c.challenges, issued.value) {
			issued.usedNonces[c.nonce] = struct{}{}
			return nil
		}
	}
	return ErrNeedsChallenge
}

// hasAccepted and isOpen return false for nil.
func (issued *challenge) hasAccepted(c *credential) bool {
	if issued == nil {
		return false
	}
	_, isUsed := issued.usedNonces[c.nonce]
	return isUsed
}

func (issued *challenge) isOpen() bool {
	return issued != nil && time.Since(issued.creation) < 2*issuePeriod && len(issued.usedNonces) < maxUseCount
}
