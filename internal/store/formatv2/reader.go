// Package formatv2 reads a store of format 2, which the releases bbfbd88 and 57db603 wrote, so that it can be migrated.
//
// That format is a segment.Set with one record for each page, a connected piece of a tree. Its state is that of format 1, with the
// link of each root page. This package checks the form of what it reads, and no hash: the caller compares the root of the entries.
// See journal/migration-reader.md.
package formatv2

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/formatv1"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Reader reads pages, on one goroutine at a time. It holds one batch of records and the links of one path. Several can share Segments.
type Reader struct {
	Segments *segment.Set

	records segment.Reader
	decoder pageDecoder
	// leaves has the pages of the next batch.
	leaves []Page
}

// ListSubtrees cuts tree into its largest pages with at most maxBytes of keys and values below them, or leaves, in key order.
func (r *Reader) ListSubtrees(tree formatv1.Tree, maxBytes uint64) (subtrees []Page, err error) {
	defer r.records.Trim()
	roots, err := decodeChildren(tree.RootItem)
	if err != nil {
		return nil, fmt.Errorf("%w: root of tree %q: %w", segment.ErrCorrupt, tree.Name, err)
	}
	err = r.visitPages(roots, maxBytes, func(page Page) error {
		subtrees = append(subtrees, page)
		return nil
	})
	return subtrees, err
}

// VisitEntries calls visit with the entries below subtree in key order. Its arguments are valid during the call.
func (r *Reader) VisitEntries(subtree Page, visit func(key []byte, value trie.Value) error) error {
	defer r.records.Trim()
	r.leaves = r.leaves[:0]
	batchBytes := uint64(0)
	if err := r.visitPages([]Page{subtree}, 0, func(leaf Page) error {
		const maxBatchBytes = 256 << 10
		r.leaves = append(r.leaves, leaf)
		if batchBytes += leaf.byteCount; batchBytes < maxBatchBytes && len(r.leaves) < segment.MaxBatchLength {
			return nil
		}
		batchBytes = 0
		return r.flushLeaves(visit)
	}); err != nil {
		return err
	}
	return r.flushLeaves(visit)
}

// visitPages descends from pages, and calls visit with each leaf and each inner page of at most maxBytes.
func (r *Reader) visitPages(pages []Page, maxBytes uint64, visit func(Page) error) error {
	for _, page := range pages {
		if page.isLeaf() || page.byteCount <= maxBytes {
			if err := visit(page); err != nil {
				return err
			}
			continue
		}
		contents, err := r.records.Read(r.Segments, []segment.Location{page.location})
		if err != nil {
			return err
		}
		children, err := r.decoder.decodeInnerPage(page, contents[0])
		if err != nil {
			return page.describeDamage(err)
		}
		if err := r.visitPages(children, maxBytes, visit); err != nil {
			return err
		}
	}
	return nil
}

// flushLeaves reads the batch, and calls visit with its entries.
func (r *Reader) flushLeaves(visit func(key []byte, value trie.Value) error) error {
	leaves := r.leaves
	r.leaves = r.leaves[:0]
	locations, deltas, err := r.readDeltas(leaves)
	if err != nil {
		return err
	}
	contents, err := r.records.Read(r.Segments, locations)
	if err != nil {
		return err
	}
	for index, leaf := range leaves {
		entries, err := r.decoder.decodeLeaf(leaf, contents[index], deltas[index])
		if err != nil {
			return leaf.describeDamage(err)
		}
		for _, entry := range entries {
			if err := visit(entry.Key, entry.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

// readDeltas returns the location of each leaf's whole record, and the list of its delta, or nil.
func (r *Reader) readDeltas(leaves []Page) (locations []segment.Location, deltas [][]byte, err error) {
	for _, leaf := range leaves {
		if leaf.isDelta {
			locations = append(locations, leaf.location)
		}
	}
	contents, err := r.records.Read(r.Segments, locations)
	if err != nil {
		return nil, nil, err
	}
	locations = slices.Grow(locations[:0], len(leaves))
	deltas = make([][]byte, len(leaves))
	for index, leaf := range leaves {
		if !leaf.isDelta {
			locations = append(locations, leaf.location)
			continue
		}
		base, list, err := decodeDeltaRecord(leaf, contents[0])
		if err != nil {
			return nil, nil, leaf.describeDamage(err)
		}
		contents = contents[1:]
		locations = append(locations, base)
		deltas[index] = bytes.Clone(list)
	}
	return locations, deltas, nil
}
