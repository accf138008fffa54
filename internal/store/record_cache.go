package store

import (
	"encoding/binary"
	"hash/maphash"

	"github.com/coocood/freecache"
)

// recordCache holds the records of evicted pages. A record is a third the size of its page, and the
// garbage collector does not scan it, so the same memory saves several times as many disk reads.
//
// A record is stale once its page changes. A load detects that by the hash. Two versions of a page may
// have the same hash and different children, so each eviction must replace the page's record.
type recordCache struct {
	// Inner pages have up to half to themselves, because they are smaller than leaf pages and used more often.
	leaves, inner *freecache.Cache
	seed          maphash.Seed
}

// stateBytesPerInnerByte is about the ratio of the size of all pages to that of the inner pages' records.
const stateBytesPerInnerByte = 32

// newRecordCache returns a cache of byteCount for a state whose pages take stateBytes.
func newRecordCache(byteCount, stateBytes int64) *recordCache {
	byteCount -= byteCount / 8 // The eighth is for the library's index.
	innerBytes := min(byteCount/2, stateBytes/stateBytesPerInnerByte)
	return &recordCache{leaves: freecache.NewCache(int(byteCount - innerBytes)), inner: freecache.NewCache(int(innerBytes)), seed: maphash.MakeSeed()}
}

func (c *recordCache) locate(pageKey []byte) (part *freecache.Cache, key [8]byte) {
	if binary.LittleEndian.PutUint64(key[:], maphash.Bytes(c.seed, pageKey)); isLeafPageKey(pageKey) {
		return c.leaves, key
	}
	return c.inner, key
}

// appendRecord appends the record of pageKey, if there is one.
func (c *recordCache) appendRecord(destination, pageKey []byte) []byte {
	part, key := c.locate(pageKey)
	_ = part.GetFn(key[:], func(record []byte) error {
		destination = append(destination, record...)
		return nil
	})
	return destination
}

// setRecord replaces the record of pageKey. It drops a record that is too large.
func (c *recordCache) setRecord(pageKey, record []byte) {
	part, key := c.locate(pageKey)
	fits := false
	_ = part.PeekFn(key[:], func(previous []byte) error {
		fits = len(record) <= len(previous)
		return nil
	})
	if !fits {
		part.Del(key[:]) // Otherwise the library doubles the entry's capacity.
	}
	_ = part.Set(key[:], record, 0)
}
