// Package trust decides which headers a client accepts: those that a quorum of the newest known signer
// set has certified, at or above a session's height. It does no I/O. Package freshness checks their age.
package trust

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
	"github.com/proofjoin/proofjoin/internal/verify/freshness"
)

// headerCacheSize covers the heights within the default freshness bound several times over.
const headerCacheSize = 256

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
// value, so that nothing that retired keys have signed stays cached.
type epoch struct {
	signers *certificate.SignerSet
	// headers is indexed by height modulo its length.
	headers [headerCacheSize]atomic.Pointer[certificate.Header]
	newest  atomic.Pointer[certificate.Header]
}

// NewStore returns a store that trusts signers.
func NewStore(clusterID certificate.ClusterID, signers *certificate.SignerSet) *Store {
	store := &Store{ClusterID: clusterID, FirstEpoch: signers.Epoch()}
	store.AdoptSigners(signers)
	return store
}

// GetSigners returns the newest signer set.
func (s *Store) GetSigners() *certificate.SignerSet { return s.current.Load().signers }

// GetNewest returns the highest header that the newest signer set has certified, or nil.
func (s *Store) GetNewest() *certificate.Header { return s.current.Load().newest.Load() }

// VerifyCertificate returns the authenticated header of an encoded certificate of the newest signer
// set. Concurrent calls share one pairing.
func (s *Store) VerifyCertificate(data []byte) (*certificate.Header, error) {
	decoded, err := certificate.Decode(data)
	if err != nil {
		return nil, err
	}
	current := s.current.Load()
	if err := current.checkHeader(&decoded.Header); err != nil {
		return nil, err
	}
	slot := &current.headers[decoded.Header.Height%headerCacheSize]
	if cached := slot.Load(); cached != nil && *cached == decoded.Header {
		return cached, nil
	}
	_, err, _ = s.verification.Do(string(data), func() (any, error) {
		if cached := slot.Load(); cached != nil && *cached == decoded.Header {
			return nil, nil
		}
		if err := current.signers.Verify(s.ClusterID, decoded); err != nil {
			return nil, err
		}
		slot.Store(&decoded.Header)
		StoreIfNewer(&current.newest, &decoded.Header, func(header *certificate.Header) uint64 { return header.Height })
		return nil, nil
	})
	if err != nil {
		return nil, err
	}
	return &decoded.Header, nil
}

// CheckEpoch fails if the signers of header have retired since it was verified.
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
	return nil
}

// AdoptSigners trusts signers from now on, unless the store knows a set of the same or a later epoch.
func (s *Store) AdoptSigners(signers *certificate.SignerSet) {
	StoreIfNewer(&s.current, &epoch{signers: signers}, func(e *epoch) uint64 { return e.signers.Epoch() })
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
