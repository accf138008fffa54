// Package trust decides which headers a client accepts: those that a quorum of the newest known signer
// set has certified, at or above a session's height, while no two of them conflict. It does no I/O.
// Package freshness checks their age.
package trust

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
)

// ErrLaterEpoch means that a certificate cannot be checked until the store has followed the epochs.
var ErrLaterEpoch = errors.New("certificate of a later epoch")

// ErrEarlierEpoch means that a certificate names signers that have retired. It wraps freshness.ErrStaleRoot.
var ErrEarlierEpoch = fmt.Errorf("%w: certificate of an earlier epoch", freshness.ErrStaleRoot)

// Store holds what a client has authenticated: the newest signer set and its recent headers. It is
// safe for concurrent use.
type Store struct {
	// ClusterID and FirstEpoch are those of cluster.json.
	ClusterID  certificate.ClusterID
	FirstEpoch uint64

	current      atomic.Pointer[epoch]
	verification singleflight.Group
}

// epoch is a signer set with the headers that it has certified. The next set replaces the whole
// value, so that nothing that retired keys have signed stays cached, a conflict included.
type epoch struct {
	signers *certificate.SignerSet
	history history
	newest  atomic.Pointer[certificate.Certificate]
}

// NewStore returns a store that trusts signers.
func NewStore(clusterID certificate.ClusterID, signers *certificate.SignerSet) *Store {
	store := &Store{ClusterID: clusterID, FirstEpoch: signers.Epoch()}
	store.AdoptSigners(signers)
	return store
}

// GetSigners returns the newest signer set.
func (s *Store) GetSigners() *certificate.SignerSet { return s.current.Load().signers }

// GetNewest returns the highest certificate of the newest signer set, or nil.
func (s *Store) GetNewest() *certificate.Certificate { return s.current.Load().newest.Load() }

// VerifyCertificate authenticates the header of an encoded certificate of the newest signer set, and returns a verified
// certificate of that header. For a known header that is the earlier one, because the signature in data is then not checked.
// Concurrent calls share one pairing. Once two certificates of that set conflict, it fails with their *ConflictError.
func (s *Store) VerifyCertificate(data []byte) (*certificate.Certificate, error) {
	decoded, err := certificate.Decode(data)
	if err != nil {
		return nil, err
	}
	// The epoch of another cluster would pass for an earlier or a later one.
	if actual := decoded.Header.ClusterID; actual != s.ClusterID {
		return nil, fmt.Errorf("%w: cluster id is %s, expected %s", certificate.ErrInvalid, actual, s.ClusterID)
	}
	current := s.current.Load()
	if err := current.checkHeader(&decoded.Header); err != nil {
		return nil, err
	}
	history := &current.history
	if cached := history.verified.find(&decoded.Header); cached != nil {
		return cached, nil
	}
	verified, err, _ := s.verification.Do(string(data), func() (any, error) {
		if cached := history.verified.find(&decoded.Header); cached != nil {
			return cached, nil
		}
		if err := history.verify(decoded); err != nil {
			return nil, err
		}
		if err := cmp.Or(history.add(&history.verified, decoded), history.getConflict()); err != nil {
			return nil, err
		}
		StoreIfNewer(&current.newest, decoded, func(stored *certificate.Certificate) uint64 { return stored.Header.Height })
		return decoded, nil
	})
	if err != nil {
		return nil, err
	}
	return verified.(*certificate.Certificate), nil
}

// CheckConflict returns the *ConflictError of the newest signer set, or nil.
func (s *Store) CheckConflict() error { return s.current.Load().history.getConflict() }

// SaveCertificates returns what LoadCertificates needs to continue the comparisons in another process: both
// certificates of a conflict, or else the highest one, if any.
func (s *Store) SaveCertificates() []string {
	history := &s.current.Load().history
	if conflict := history.conflict.Load(); conflict != nil {
		return conflict.Certificates[:]
	}
	if highest := history.findHighest(); highest != nil {
		return []string{EncodeCertificate(highest)}
	}
	return nil
}

// LoadCertificates compares a result of SaveCertificates with the known certificates, and keeps it for later ones.
// It ignores those of another epoch. CheckConflict has the outcome.
func (s *Store) LoadCertificates(certificates []string) error {
	if len(certificates) > 2 {
		return fmt.Errorf("there are %d certificates, expected at most 2", len(certificates))
	}
	current := s.current.Load()
	for _, text := range certificates {
		decoded, err := DecodeCertificate(text)
		if err == nil && decoded.Header.Epoch == current.signers.Epoch() {
			err = current.history.add(&current.history.saved, decoded)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CheckEpoch fails if the signers of header have retired, or have certified a conflict, since it was verified.
func (s *Store) CheckEpoch(header *certificate.Header) error {
	return s.current.Load().checkHeader(header)
}

func (e *epoch) checkHeader(header *certificate.Header) error {
	switch known := e.signers.Epoch(); {
	case header.Epoch > known:
		return fmt.Errorf("%w: %d, while the client knows epoch %d", ErrLaterEpoch, header.Epoch, known)
	case header.Epoch < known:
		return fmt.Errorf("%w: its epoch is %d, expected %d", ErrEarlierEpoch, header.Epoch, known)
	}
	return e.history.getConflict()
}

// AdoptSigners trusts signers from now on, unless the store knows a set of the same or a later epoch.
func (s *Store) AdoptSigners(signers *certificate.SignerSet) {
	next := &epoch{signers: signers}
	next.history.verify = func(received *certificate.Certificate) error { return signers.Verify(s.ClusterID, received) }
	StoreIfNewer(&s.current, next, func(e *epoch) uint64 { return e.signers.Epoch() })
}

// FollowTransitions advances from signers, a result of GetSigners, along encoded transitions. After an
// error it keeps the valid prefix.
func (s *Store) FollowTransitions(signers *certificate.SignerSet, transitions [][]byte) error {
	for _, data := range transitions {
		transition, err := certificate.DecodeTransition(data)
		if err != nil {
			return err
		}
		if signers, err = signers.Advance(s.ClusterID, transition); err != nil {
			return err
		}
		s.AdoptSigners(signers)
	}
	return nil
}

// StoreIfNewer stores value in pointer unless that holds a value of at least the same order.
func StoreIfNewer[T any](pointer *atomic.Pointer[T], value *T, getOrder func(*T) uint64) {
	for {
		current := pointer.Load()
		if current != nil && getOrder(current) >= getOrder(value) || pointer.CompareAndSwap(current, value) {
			return
		}
	}
}
