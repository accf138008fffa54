package trust

import (
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/verify/certificate"
)

// historySize covers the heights within the default freshness bound several times over.
const historySize = 256

// certificateRing is indexed by height modulo its length.
type certificateRing [historySize]atomic.Pointer[certificate.Certificate]

func (r *certificateRing) getSlot(header *certificate.Header) *atomic.Pointer[certificate.Certificate] {
	return &r[header.Height%historySize]
}

// find returns the ring's copy of header, or nil.
func (r *certificateRing) find(header *certificate.Header) *certificate.Certificate {
	if cached := r.getSlot(header).Load(); cached != nil && cached.Header == *header {
		return cached
	}
	return nil
}

// history holds recent certificates of one epoch, of which no two conflict, and the first conflict. Each is compared
// with all others once, when it is added, so a response under a known header pays nothing.
type history struct {
	// verify checks a certificate against the epoch's signers.
	verify func(*certificate.Certificate) error
	// mutex serializes additions, so that of two concurrent certificates the second is compared with the first.
	mutex    sync.Mutex
	verified certificateRing
	// saved holds the certificates of saved sessions. They authenticate nothing, so their pairings wait for a conflict.
	saved    certificateRing
	conflict atomic.Pointer[ConflictError]
}

// getConflict returns the first conflict, or nil.
func (h *history) getConflict() error {
	if conflict := h.conflict.Load(); conflict != nil {
		return conflict
	}
	return nil
}

// add stores added in ring, one of the history's, unless it conflicts with a certificate of either. Then it verifies both,
// and records the conflict, or discards the invalid certificate. Its error is that of the verification of added.
func (h *history) add(ring *certificateRing, added *certificate.Certificate) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.conflict.Load() != nil {
		return nil
	}
	for slot, other := range h.listCertificates {
		conflict := findConflict(other, added)
		if conflict == nil {
			continue
		}
		if err := h.verify(added); err != nil {
			return err
		}
		if h.verify(other) == nil {
			h.conflict.Store(conflict)
			return nil
		}
		slot.Store(nil)
	}
	ring.getSlot(&added.Header).Store(added)
	return nil
}

// listCertificates yields each certificate with its slot.
func (h *history) listCertificates(yield func(*atomic.Pointer[certificate.Certificate], *certificate.Certificate) bool) {
	for _, ring := range [...]*certificateRing{&h.verified, &h.saved} {
		for index := range ring {
			if stored := ring[index].Load(); stored != nil && !yield(&ring[index], stored) {
				return
			}
		}
	}
}

// findHighest returns the certificate of the greatest height, or nil.
func (h *history) findHighest() (highest *certificate.Certificate) {
	for _, candidate := range h.listCertificates {
		if highest == nil || candidate.Header.Height > highest.Header.Height {
			highest = candidate
		}
	}
	return highest
}
