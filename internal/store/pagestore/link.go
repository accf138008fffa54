package pagestore

import (
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
)

// link says where a child is: the address of its page, the location of its record with onDiskFlag, or
// 0 for a group that exists only packed in its bucket.
type link uint64

const (
	onDiskFlag link = 1 << iota
	// deltaFlag marks the link of a delta, which names the base record that it changes.
	deltaFlag
	linkFlags = onDiskFlag | deltaFlag
	// savingMark is the base of an inner page while a checkpoint reads its links.
	savingMark = deltaFlag
)

func newMemoryLink(p *page) link                 { return link(slab.GetAddress(p)) }
func newDiskLink(location segment.Location) link { return link(location) | onDiskFlag }

func (l link) isOnDisk() bool                { return l&onDiskFlag != 0 }
func (l link) isDelta() bool                 { return l&linkFlags == linkFlags }
func (l link) getLocation() segment.Location { return segment.Location(l &^ linkFlags) }

// getPage returns the page in memory, or nil.
func (l link) getPage() *page { return (*page)(slab.Address(l & (l&onDiskFlag - 1)).GetPointer()) }

func (p *page) getLink(index int) link           { return link(p.getChildren()[index].Load()) }
func (p *page) getResidentChild(index int) *page { return p.getLink(index).getPage() }

func (p *page) hasResidentChild() bool {
	for index := 0; p.height > leafHeight && index < int(p.count); index++ {
		if p.getResidentChild(index) != nil {
			return true
		}
	}
	return false
}

// getSavedLink returns the link of the record from which p can be loaded, or 0 if p is unsaved.
//
//	base                  delta  the page
//	0 or savingMark              must be written whole
//	a link                       equals that record
//	a link and deltaFlag  0      is that record with the changes that its slots mark
//	a link and deltaFlag  a link the same, and that delta holds those changes
//
// In the latest tree, the parent of an unsaved page is unsaved, and so is the parent of a child that
// has moved on disk. A checkpoint therefore visits only unsaved pages.
func (p *page) getSavedLink() link {
	switch base := link(p.base.Load()); {
	case base.isDelta():
		return link(p.delta.Load())
	case base.isOnDisk():
		return base
	default:
		return 0
	}
}

// markPathUnsaved marks the inner pages of the latest tree that lead to key, from the bottom up.
func (s *Store) markPathUnsaved(name string, key []byte) {
	var mark func(p *page)
	mark = func(p *page) {
		if p != nil && p.isInner() {
			mark(p.getResidentChild(p.findItem(key)))
			p.base.Store(0)
		}
	}
	// A commit copies some of those pages, and a checkpoint may save the copies before the marks are set.
	for isCurrent := false; !isCurrent; {
		latest, pin := s.pinLatest()
		mark(latest.trees[name].top)
		isCurrent = latest == s.Latest()
		pin.Release()
	}
}
