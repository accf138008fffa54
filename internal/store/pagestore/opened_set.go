package pagestore

import (
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// openedSet holds the nodes that a proof opens, page by page. It keeps those pages in memory.
type openedSet struct {
	// names lists the trees that have a selection. trees and tops are parallel to it.
	names []string
	trees []Tree
	tops  []pageIndex
	// pages[noPage] is unused.
	pages []openedPage
	// hasReadDisk means that a page was missing from memory. beforeRead sets it.
	hasReadDisk bool
	beforeRead  func([]*childLoad) error
}

// pageIndex is an index into openedSet.pages.
type pageIndex uint32

const noPage pageIndex = 0

// openedPage is a page whose root a proof opens.
type openedPage struct {
	page *page
	// positions holds the opened nodes and items, and with each its ancestors.
	positions positionSet
	// singleEntries holds the opened items of an inner page whose child page is one entry.
	singleEntries positionSet
	// comparedItems holds items that need not be opened, and whose keys are in the CPU cache.
	comparedItems uint32
	treeIndex     uint32
	// links has an element for each item: in a leaf page the trie.PartMask to reveal, and in an
	// inner page the pageIndex of the child, which is noPage unless the item is opened.
	links [maxItemCount]uint32
}

func (s *openedSet) reset() {
	for index := range s.pages {
		s.pages[index].page = nil
	}
	clear(s.trees)
	s.hasReadDisk = false
	s.names, s.trees, s.tops, s.pages = s.names[:0], s.trees[:0], s.tops[:0], append(s.pages[:0], openedPage{})
}

func (s *openedSet) newTree(snapshot *Snapshot, name string) Tree {
	tree := snapshot.getQueryTree(name)
	tree.beforeRead = s.beforeRead
	return tree
}

// selectTree adds a tree to the proof, and returns its top page, or noPage if it is empty.
func (s *openedSet) selectTree(snapshot *Snapshot, name string) pageIndex {
	if index := slices.Index(s.names, name); index >= 0 {
		return s.tops[index]
	}
	tree, top := s.newTree(snapshot, name), noPage
	if tree.top != nil {
		top = s.addPage(tree.top, uint32(len(s.trees)), 0)
	}
	s.names, s.trees, s.tops = append(s.names, name), append(s.trees, tree), append(s.tops, top)
	return top
}

func (s *openedSet) getTree(index pageIndex) *Tree { return &s.trees[s.pages[index].treeIndex] }

// addPage invalidates pointers into s.pages.
func (s *openedSet) addPage(p *page, treeIndex uint32, positions positionSet) pageIndex {
	s.pages = append(s.pages, openedPage{})
	added := &s.pages[len(s.pages)-1]
	added.page, added.treeIndex, added.positions = p, treeIndex, positions
	return pageIndex(len(s.pages) - 1)
}

// linkChild opens the root of child, which is the item at index of parent and has no link yet.
func (s *openedSet) linkChild(parent pageIndex, index int, child *page) pageIndex {
	added := s.addPage(child, s.pages[parent].treeIndex, child.root.getSet())
	opened := &s.pages[parent]
	if opened.links[index] = uint32(added); child.root.isItem() {
		opened.singleEntries |= (itemFlag | reference(index)).getSet()
	}
	return added
}

// openChild returns the child at index of parent, whose item the caller opens. window may hold that child.
func (s *openedSet) openChild(parent pageIndex, index int, window *leafWindow) (pageIndex, error) {
	if link := s.pages[parent].links[index]; link != 0 {
		return pageIndex(link), nil
	}
	child, err := window.getChild(s.getTree(parent), s.pages[parent].page, index)
	if err != nil {
		return noPage, err
	}
	return s.linkChild(parent, index, child), nil
}

// revealParts adds parts to what the proof reveals of the entry at index of a leaf page.
func (o *openedPage) revealParts(index int, parts trie.PartMask) { o.links[index] |= uint32(parts) }
