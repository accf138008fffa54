package trietest

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Prover is a trie.Reader over sorted slices that records selections and proves them.
type Prover struct {
	// Selections is what the reads since the last Reset depend on, by tree name. A test may change
	// it before AppendProof to build an incomplete proof under the true root.
	Selections map[string][]trie.Selection
	state      *trie.MemoryState
	trees      map[string]trie.TreeContent
}

var _ trie.Reader = (*Prover)(nil)

// NewProver returns a prover for the state that holds trees.
func NewProver(trees ...trie.TreeContent) (*Prover, error) {
	state, err := trie.NewMemoryState(trees...)
	if err != nil {
		return nil, err
	}
	prover := &Prover{Selections: map[string][]trie.Selection{}, state: state, trees: map[string]trie.TreeContent{}}
	for _, tree := range trees {
		tree.Leaves = slices.Clone(tree.Leaves)
		slices.SortFunc(tree.Leaves, func(a, b trie.Leaf) int { return bytes.Compare(a.Key, b.Key) })
		prover.trees[tree.Name] = tree
	}
	return prover, nil
}

// Root returns the state root.
func (p *Prover) Root() trie.Hash { return p.state.Root() }

// Reset forgets the recorded selections.
func (p *Prover) Reset() { clear(p.Selections) }

// AppendProof appends the proof of the recorded selections.
func (p *Prover) AppendProof(destination []byte) ([]byte, error) {
	return p.state.AppendProof(destination, p.Selections)
}

func (p *Prover) recordSelection(tree string, selection trie.Selection) {
	if !selection.IsEmpty() {
		selection.Start, selection.End = bytes.Clone(selection.Start), bytes.Clone(selection.End)
		p.Selections[tree] = append(p.Selections[tree], selection)
	}
}

func (p *Prover) findLeaves(tree string, r trie.Range, descending bool) []trie.Leaf {
	all := p.trees[tree].Leaves
	start, _ := slices.BinarySearchFunc(all, r.Start, func(leaf trie.Leaf, key []byte) int { return bytes.Compare(leaf.Key, key) })
	var leaves []trie.Leaf
	for index := start; index < len(all) && r.Contains(all[index].Key); index++ {
		leaves = append(leaves, all[index])
	}
	if descending {
		slices.Reverse(leaves)
	}
	return leaves
}

// newEntry overwrites the parts that were not requested, so that a caller that reads one fails its test.
func newEntry(leaf trie.Leaf, parts trie.PartMask) trie.Entry {
	entry := trie.Entry{Key: leaf.Key, Parts: leaf.Value.AppendData(nil)}
	for index := range entry.Parts {
		if parts>>index&1 == 0 {
			entry.Parts[index] = []byte("\xff part was not requested")
		}
	}
	return entry
}

// Scan implements trie.Reader.
func (p *Prover) Scan(destination []trie.Entry, tree string, r trie.Range, descending bool, limit int, parts trie.PartMask) ([]trie.Entry, error) {
	if limit <= 0 {
		return destination, nil
	}
	leaves := p.findLeaves(tree, r, descending)
	if len(leaves) >= limit {
		leaves = leaves[:limit]
		if lastKey := leaves[limit-1].Key; descending {
			r.Start = lastKey
		} else {
			r.End = trie.AppendSuccessor(nil, lastKey)
		}
	}
	p.recordSelection(tree, trie.Selection{Range: r, Parts: parts})
	for _, leaf := range leaves {
		destination = append(destination, newEntry(leaf, parts))
	}
	return destination, nil
}

// Lookup implements trie.Reader.
func (p *Prover) Lookup(destination []trie.Entry, tree string, keys [][]byte, parts trie.PartMask) ([]trie.Entry, error) {
	for _, key := range keys {
		var entry trie.Entry
		if leaves := p.findLeaves(tree, trie.NewKeyRange(key), false); len(leaves) > 0 {
			entry = newEntry(leaves[0], parts)
		}
		destination = append(destination, entry)
	}
	return destination, p.Include(tree, keys, parts)
}

// Include implements trie.Reader.
func (p *Prover) Include(tree string, keys [][]byte, parts trie.PartMask) error {
	for _, key := range keys {
		p.recordSelection(tree, trie.Selection{Range: trie.NewKeyRange(key), Parts: parts})
	}
	return nil
}

func (p *Prover) checkCounted(name string) error {
	if tree := p.trees[name]; len(tree.Leaves) > 0 && tree.Kind == trie.Plain {
		return fmt.Errorf("tree %q is %v, expected it to have counts", name, tree.Kind)
	}
	return nil
}

// Aggregate implements trie.Reader.
func (p *Prover) Aggregate(destination []trie.Aggregate, tree string, ranges []trie.Range) ([]trie.Aggregate, error) {
	for _, r := range ranges {
		var total trie.Aggregate
		for _, leaf := range p.findLeaves(tree, r, false) {
			total = total.Add(trie.GetLeafAggregate(p.trees[tree].Kind, leaf.Key))
		}
		p.recordSelection(tree, trie.Selection{Range: r, AggregateOnly: true})
		destination = append(destination, total)
	}
	return destination, p.checkCounted(tree)
}

// Select implements trie.Reader.
func (p *Prover) Select(tree string, r trie.Range, descending bool, offset uint64) ([]byte, error) {
	var key []byte
	if leaves := p.findLeaves(tree, r, descending); offset < uint64(len(leaves)) {
		key = leaves[offset].Key
		p.recordSelection(tree, trie.Selection{Range: trie.NewKeyRange(key)})
		if descending {
			r.Start = trie.AppendSuccessor(nil, key)
		} else {
			r.End = key
		}
	}
	p.recordSelection(tree, trie.Selection{Range: r, AggregateOnly: true})
	return key, p.checkCounted(tree)
}
