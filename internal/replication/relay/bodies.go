package relay

import (
	"bytes"
	"cmp"
	"container/list"
	"crypto/sha256"
	"hash/crc32"
	"time"
)

const (
	// bodyCacheBytes is the default size of the cache.
	bodyCacheBytes = DefaultBufferBytes
	// bodyLifetime is the time for which an unused body stays in the cache.
	bodyLifetime = 30 * time.Second
)

// body is a cached element of Message.Bodies.
type body struct {
	hash bodyHash
	data []byte
	// heldBy maps each link whose peer sent or was sent the body to the link's generation then.
	heldBy  map[*link]uint64
	usedAt  time.Time
	element *list.Element
}

// markHeld records that the peer of l has the body, and reports whether that was already known.
func (b *body) markHeld(l *link) bool {
	generation, found := b.heldBy[l]
	b.heldBy[l] = l.generation
	return found && generation == l.generation
}

// fingerprint selects the cached body that may equal some data, without reading all of the data.
type fingerprint struct {
	length     int
	head, tail uint32
}

func computeFingerprint(data []byte) fingerprint {
	sampled := min(len(data), 256)
	return fingerprint{len(data), crc32.ChecksumIEEE(data[:sampled]), crc32.ChecksumIEEE(data[len(data)-sampled:])}
}

// bodyCache keeps the most recently used bodies.
type bodyCache struct {
	byHash        map[bodyHash]*body
	byFingerprint map[fingerprint]*body
	// recent has the most recently used body at the front.
	recent    list.List
	byteCount int
	// limitBytes replaces bodyCacheBytes unless it is 0.
	limitBytes int
}

// find returns nil if the body is not cached.
func (c *bodyCache) find(now time.Time, hash bodyHash) *body {
	found := c.byHash[hash]
	if found != nil {
		found.usedAt = now
		c.recent.MoveToFront(found.element)
	}
	return found
}

// intern returns the body with this data. A leader passes each block once per follower, so the data
// is hashed only when no cached body equals it.
func (c *bodyCache) intern(now time.Time, data []byte) *body {
	key := computeFingerprint(data)
	if candidate := c.byFingerprint[key]; candidate != nil && bytes.Equal(candidate.data, data) {
		return c.find(now, candidate.hash)
	}
	hash := sha256.Sum256(data)
	result := c.find(now, hash)
	if result == nil {
		result = &body{hash: hash, data: data, heldBy: make(map[*link]uint64), usedAt: now}
		result.element = c.recent.PushFront(result)
		c.byHash[hash] = result
		c.byteCount += bodyOverheadBytes + len(data)
	}
	c.byFingerprint[key] = result
	return result
}

// evict removes bodies until the cache is within its size and age limits.
func (c *bodyCache) evict(now time.Time) {
	for c.recent.Len() > 0 {
		oldest := c.recent.Back().Value.(*body)
		if c.byteCount <= cmp.Or(c.limitBytes, bodyCacheBytes) && now.Sub(oldest.usedAt) < bodyLifetime {
			return
		}
		c.recent.Remove(oldest.element)
		delete(c.byHash, oldest.hash)
		if key := computeFingerprint(oldest.data); c.byFingerprint[key] == oldest {
			delete(c.byFingerprint, key)
		}
		c.byteCount -= bodyOverheadBytes + len(oldest.data)
	}
}
