package write

import (
	"hash/maphash"
	"sync/atomic"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

const (
	// cachedKeyBytes is the memory of a slot and its expanded key.
	cachedKeyBytes = 1600
	// maxKeyScore is the number of misses that the key of a frequent signer outlasts.
	maxKeyScore = 3
)

// keyCache is a direct-mapped cache of decompressed public keys. A hit saves a quarter of a verification,
// and an insertion costs about as much. So a key is inserted only if it was also its slot's previous miss,
// and traffic from far more signers than slots pays only for the lookups.
type keyCache struct {
	seed  maphash.Seed
	slots []keySlot
}

// keySlot needs no lock, because a race can only cause or delay an insertion.
type keySlot struct {
	key atomic.Pointer[voi.ExpandedPublicKey]
	// score is the number of hits less the number of misses, from 0 to about maxKeyScore.
	score atomic.Int32
	// missedTag identifies the key of the last miss.
	missedTag atomic.Uint32
}

func newKeyCache(maxBytes int64) keyCache {
	return keyCache{seed: maphash.MakeSeed(), slots: make([]keySlot, max(1, maxBytes/cachedKeyBytes))}
}

// getExpandedKey returns nil if key is neither cached nor inserted.
func (c *keyCache) getExpandedKey(key *PublicKey) *voi.ExpandedPublicKey {
	hash := maphash.Bytes(c.seed, key[:])
	slot, tag := &c.slots[uint64(uint32(hash))*uint64(len(c.slots))>>32], uint32(hash>>32)
	score := slot.score.Load()
	if cached := slot.key.Load(); cached != nil && PublicKey(cached.CompressedY()) == *key {
		slot.score.Store(min(score+1, maxKeyScore))
		return cached
	}
	slot.score.Store(max(score-1, 0))
	if slot.missedTag.Swap(tag) != tag || score > 0 {
		return nil
	}
	expanded, err := voi.NewExpandedPublicKey(key[:])
	if err != nil {
		return nil
	}
	slot.key.Store(expanded)
	slot.score.Store(1)
	return expanded
}
