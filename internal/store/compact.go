package store

import (
	"encoding/binary"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// compactPage is the lower tier of the cache: a saved page as its whole record, which takes about 60% of
// its size. A parent links to one form or the other, so the tiers hold no duplicates. A visit expands it
// again, as a load does but without the read.
//
// Its block is the header of a leaf page, the changes of its count items, and the record with its length.
// Only usage changes once it is published.
type compactPage struct{ page }

const compactFlag = deltaFlag

func newCompactLink(c *compactPage) link { return link(slab.GetAddress(c)) | compactFlag }

// getCompact returns the compact page in memory, or nil.
func (l link) getCompact() *compactPage {
	if l&linkFlags != compactFlag {
		return nil
	}
	return (*compactPage)(slab.Address(l &^ compactFlag).GetPointer())
}

// getHeader returns the header of the page or compact page in memory, or nil.
func (l link) getHeader() *page {
	if l.isOnDisk() {
		return nil
	}
	return (*page)(slab.Address(l &^ compactFlag).GetPointer())
}

// countMarkedItems returns the number of items of p whose changes matter.
func countMarkedItems(p *page) int {
	if link(p.base.Load()).isDelta() {
		return int(p.count)
	}
	return 0
}

func getCompactBytes(p *page, content []byte) int {
	return slab.Round(headerBytes + 4*countMarkedItems(p) + 4 + len(content))
}

// newCompactPage returns the compact form of the saved page p, whose whole record is content.
func newCompactPage(allocator pageAllocator, p *page, content []byte) *compactPage {
	count := countMarkedItems(p)
	c := (*compactPage)(unsafe.Pointer(allocatePage(allocator, leafHeight, getCompactBytes(p, content))))
	c.count = uint8(count)
	c.copyState(p)
	body := c.getBytes(headerBytes, int(c.allocatedBytes))[:0]
	for index := range count {
		body = binary.LittleEndian.AppendUint32(body, p.getSlot(index).changes)
	}
	_ = append(binary.LittleEndian.AppendUint32(body, uint32(len(content))), content...)
	return c
}

// copyState gives the unpublished page p the usage of source, and its records on disk.
func (p *page) copyState(source *page) {
	p.usage.Store(source.usage.Load())
	p.base.Store(source.base.Load())
	p.delta.Store(source.delta.Load())
}

func (c *compactPage) getChanges(index int) uint32 {
	return binary.LittleEndian.Uint32(c.getBytes(headerBytes+4*index, int(c.allocatedBytes)))
}

func (c *compactPage) getRecord() []byte {
	rest := c.getBytes(headerBytes+4*int(c.count), int(c.allocatedBytes))
	return rest[4:][:binary.LittleEndian.Uint32(rest)]
}

func (c *compactPage) clone(allocator pageAllocator) *compactPage {
	result := (*compactPage)(unsafe.Pointer(allocatePage(allocator, leafHeight, int(c.allocatedBytes))))
	result.count = c.count
	copy(result.getBytes(headerBytes, int(c.allocatedBytes)), c.getBytes(headerBytes, int(c.allocatedBytes)))
	return result
}
