package storage

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/trie"
)

// Prover is a trie.Reader over a snapshot that proves what was read. The zero value is ready for
// Reset. Once its buffers have grown, it allocates only to read from disk.
type Prover struct {
	// MaxProofBytes, unless 0, makes AppendProof fail with ErrProofTooLarge once its output is longer.
	MaxProofBytes int

	snapshot *Snapshot
	// names lists the trees that have a selection, and selections is parallel to it.
	names      []string
	selections []selectionSet
	arena      arena
	parts      [][]byte
	leaves     []*page
	encoder    proofEncoder
}

var _ trie.Reader = (*Prover)(nil)

// Reset starts a new proof. Call Reset(nil) before a prover is pooled, so that it retains no pages.
func (p *Prover) Reset(snapshot *Snapshot) {
	clear(p.parts)
	p.snapshot, p.names, p.parts, p.encoder.tree = snapshot, p.names[:0], p.parts[:0], Tree{}
	p.arena.reset()
}

func (p *Prover) getTree(name string) Tree {
	tree := p.snapshot.Tree(name)
	tree.readers = p.snapshot.store.proverReaders
	return tree
}

func (p *Prover) getSelections(tree string) *selectionSet {
	index := slices.Index(p.names, tree)
	if index < 0 {
		if index, p.names = len(p.names), append(p.names, tree); index == len(p.selections) {
			p.selections = append(p.selections, selectionSet{})
		}
		p.selections[index].reset()
	}
	return &p.selections[index]
}

// copyKey returns a copy of key that is nil only if key is.
func (p *Prover) copyKey(key []byte) []byte {
	if key == nil {
		return nil
	}
	return append(p.arena.allocate(len(key)+1), key...)
}

func (p *Prover) copySuccessor(key []byte) []byte {
	return trie.AppendSuccessor(p.arena.allocate(len(key)+1), key)
}

func (p *Prover) recordRange(tree string, selection trie.Selection) {
	if !selection.IsEmpty() {
		selection.Start, selection.End = p.copyKey(selection.Start), p.copyKey(selection.End)
		p.getSelections(tree).addRange(selection)
	}
}

func (p *Prover) newEntry(key []byte, value trie.Value) trie.Entry {
	start := len(p.parts)
	p.parts = value.AppendData(p.parts)
	return trie.Entry{Key: key, Parts: p.parts[start:len(p.parts):len(p.parts)]}
}

// Scan implements trie.Reader.
func (p *Prover) Scan(destination []trie.Entry, tree string, r trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	if limit <= 0 {
		return destination, nil
	}
	start := len(destination)
	scan := scanner{tree: p.getTree(tree), descending: descending, expectedCount: limit, isProven: true}
	err := scan.run(r, func(key []byte, value trie.Value) bool {
		destination = append(destination, p.newEntry(key, value))
		return len(destination)-start < limit
	})
	if len(destination)-start == limit {
		if lastKey := destination[len(destination)-1].Key; descending {
			r.Start = lastKey
		} else {
			r.End = p.copySuccessor(lastKey)
		}
	}
	p.recordRange(tree, trie.Selection{Range: r, Parts: parts})
	return destination, err
}

// findLeafPages fills p.leaves, which the caller clears after use.
func (p *Prover) findLeafPages(name string, keys [][]byte) error {
	p.leaves = slices.Grow(p.leaves[:0], len(keys))[:len(keys)]
	tree := p.getTree(name)
	return tree.findLeafPages(keys, p.leaves, prefetchProof)
}

// Lookup implements trie.Reader.
func (p *Prover) Lookup(destination []trie.Entry, tree string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	if err := p.findLeafPages(tree, keys); err != nil {
		return destination, err
	}
	for keyIndex, leaf := range p.leaves {
		var entry trie.Entry
		if key, value := leaf.findEntry(keys[keyIndex]); key != nil {
			entry = p.newEntry(key, value)
		}
		destination = append(destination, entry)
	}
	clear(p.leaves)
	p.recordKeys(tree, keys, parts)
	return destination, nil
}

// Include implements trie.Reader. It loads the pages now, while the reads can overlap.
func (p *Prover) Include(tree string, keys [][]byte, parts trie.PartMask) error {
	err := p.findLeafPages(tree, keys)
	clear(p.leaves)
	p.recordKeys(tree, keys, parts)
	return err
}

func (p *Prover) recordKeys(tree string, keys [][]byte, parts trie.PartMask) {
	if len(keys) == 0 {
		return
	}
	selections := p.getSelections(tree)
	for _, key := range keys {
		selections.addKey(p.copySuccessor(key), parts)
	}
}

func (p *Prover) getCountedTree(name string) (Tree, error) {
	tree := p.getTree(name)
	if tree.top != nil && tree.kind == trie.Plain {
		return tree, fmt.Errorf("tree %q is %v, expected it to have counts", name, tree.kind)
	}
	return tree, nil
}

// Aggregate implements trie.Reader.
func (p *Prover) Aggregate(destination []trie.Aggregate, name string, ranges []trie.Range) ([]trie.Aggregate, error) {
	tree, err := p.getCountedTree(name)
	if err != nil {
		return destination, err
	}
	for _, r := range ranges {
		total, err := tree.Aggregate(r)
		if err != nil {
			return destination, err
		}
		p.recordRange(name, trie.Selection{Range: r, AggregateOnly: true})
		destination = append(destination, total)
	}
	return destination, nil
}

// Select implements trie.Reader.
func (p *Prover) Select(name string, r trie.Range, descending bool, offset uint64) ([]byte, error) {
	tree, err := p.getCountedTree(name)
	if err != nil {
		return nil, err
	}
	key, err := tree.selectKey(r, descending, offset)
	if key != nil {
		successor := p.copySuccessor(key)
		if p.getSelections(name).addKey(successor, 0); descending {
			r.Start = successor
		} else {
			r.End = key
		}
	}
	p.recordRange(name, trie.Selection{Range: r, AggregateOnly: true})
	return key, err
}

// AppendProof appends the proof of the reads since Reset.
func (p *Prover) AppendProof(destination []byte) ([]byte, error) {
	p.encoder.maxBytes = cmp.Or(p.MaxProofBytes, math.MaxInt)
	return p.snapshot.directory.AppendProof(destination, &p.encoder.writer, p.names, func(nameIndex int) error {
		return p.encoder.appendTree(p.getTree(p.names[nameIndex]), &p.selections[nameIndex])
	})
}
