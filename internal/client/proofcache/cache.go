// Package proofcache keeps a client's recent proofs, so that a request for the same page or a neighboring
// one can name what the client holds.
package proofcache

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/protocol/delta"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

const (
	// maxEntryBytes admits a timeline of 5,000 follows, and excludes bulk reads.
	maxEntryBytes = 4 << 20
	// entryOverheadBytes and partOverheadBytes cover the lists and the maps.
	entryOverheadBytes = 1024
	partOverheadBytes  = 80
	// The capacity of an entry's proof is a multiple of sizeClassBytes.
	sizeClassBytes = 2 << 10
)

// Key identifies a page.
type Key struct {
	query  queryKey
	cursor string
}

type queryKey struct{ template, arguments string }

// NewKey returns the key of the page that request reads.
func NewKey(request *api.QueryRequest) Key {
	return Key{queryKey{string(request.Template), string(request.Arguments)}, string(request.Cursor)}
}

// Cache holds the last proof of each page, and evicts the oldest. It is safe for concurrent use.
type Cache struct {
	capacityBytes int
	mutex         sync.Mutex
	usedBytes     int
	// order holds each *entry, oldest first. pages and newestPages index it.
	order       list.List
	pages       map[Key]*list.Element
	newestPages map[queryKey]*list.Element
}

type entry struct {
	key       Key
	sizeBytes int
	// proof is split only for a request, because most pages are not read again.
	proof     []byte
	heldParts []trie.LongPart
	// referenceCount counts the cache and each call of FindBase that reads the entry.
	referenceCount atomic.Int32
	// isSharedAcrossPages makes a request for another page name as much as a refresh does.
	isSharedAcrossPages bool
}

// freeEntries holds the unreferenced entries by size class. Their proofs would otherwise be most of what a client allocates.
var freeEntries [maxEntryBytes/sizeClassBytes + 1]sync.Pool

func acquireEntry(sizeClass int) *entry {
	e, isReused := freeEntries[sizeClass].Get().(*entry)
	if !isReused {
		e = &entry{proof: make([]byte, 0, sizeClass*sizeClassBytes)}
	}
	e.referenceCount.Store(1)
	return e
}

func (e *entry) release() {
	if e.referenceCount.Add(-1) == 0 {
		e.key, e.heldParts = Key{}, nil
		freeEntries[cap(e.proof)/sizeClassBytes].Put(e)
	}
}

// New returns a cache that holds about capacityBytes.
func New(capacityBytes int) *Cache {
	return &Cache{capacityBytes: capacityBytes, pages: map[Key]*list.Element{}, newestPages: map[queryKey]*list.Element{}}
}

// FindBase returns the base for a request of the page key: its last proof, or that of another page of
// its query, or nil.
func (c *Cache) FindBase(key Key) *delta.Base {
	found := c.findEntry(key)
	if found == nil {
		return nil
	}
	defer found.release()
	held := delta.NewHeldProof(found.proof, found.heldParts)
	defer held.Release()
	if found.key == key || found.isSharedAcrossPages {
		return held.NewRefreshBase()
	}
	return held.NewOtherPageBase()
}

// Has reports whether the cache holds a proof of the page key itself.
func (c *Cache) Has(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pages[key] != nil
}

// findEntry returns an entry that the caller must release, or nil.
func (c *Cache) findEntry(key Key) *entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := cmp.Or(c.pages[key], c.newestPages[key.query])
	if element == nil {
		return nil
	}
	found := element.Value.(*entry)
	found.referenceCount.Add(1)
	return found
}

// Add copies the proof of the page key, which trie.Proof.Verify has accepted with heldParts, unless it is too large.
func (c *Cache) Add(key Key, proof []byte, heldParts []trie.LongPart, isSharedAcrossPages bool) (isAdded bool) {
	sizeClass := (len(proof) + sizeClassBytes - 1) / sizeClassBytes
	sizeBytes := entryOverheadBytes + len(key.query.template) + len(key.query.arguments) + len(key.cursor) + sizeClass*sizeClassBytes
	for index := range heldParts {
		sizeBytes += partOverheadBytes + heldParts[index].Len()
	}
	if sizeBytes > min(maxEntryBytes, c.capacityBytes) {
		return false
	}
	added := acquireEntry(sizeClass)
	added.key, added.sizeBytes, added.proof, added.heldParts = key, sizeBytes, append(added.proof[:0], proof...), heldParts
	added.isSharedAcrossPages = isSharedAcrossPages
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced := c.pages[key]; replaced != nil {
		c.remove(replaced)
	}
	for c.usedBytes += sizeBytes; c.usedBytes > c.capacityBytes; {
		c.remove(c.order.Front())
	}
	element := c.order.PushBack(added)
	c.pages[key], c.newestPages[key.query] = element, element
	return true
}

// Remove drops what FindBase returns for key.
func (c *Cache) Remove(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.pages[key]; element != nil {
		c.remove(element)
	}
	delete(c.newestPages, key.query)
}

// remove requires the mutex.
func (c *Cache) remove(element *list.Element) {
	removed := c.order.Remove(element).(*entry)
	c.usedBytes -= removed.sizeBytes
	delete(c.pages, removed.key)
	if c.newestPages[removed.key.query] == element {
		delete(c.newestPages, removed.key.query)
	}
	removed.release()
}
