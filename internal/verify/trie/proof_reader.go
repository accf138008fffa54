package trie

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"sort"
)

var _ Reader = (*Proof)(nil)

// treeView reads one tree of a verified proof.
type treeView struct {
	proof     *Proof
	name      string
	kind      Kind
	terminals []terminal
}

// openTree returns the view of a tree, which has no terminals if the tree is proven absent.
func (p *Proof) openTree(name string) (treeView, error) {
	if !p.verified {
		return treeView{}, fmt.Errorf("%w: it has not been verified", ErrInvalidProof)
	}
	node := p.findDirectoryTerminal(name)
	switch {
	case node == nil:
		return treeView{proof: p, name: name, kind: Summed}, nil
	case node.pruned:
		return treeView{}, fmt.Errorf("%w: it omits tree %q", ErrInvalidProof, name)
	}
	return p.newView(name, node), nil
}

func (p *Proof) findDirectoryTerminal(name string) *terminal {
	var buffer [64]byte
	directory := treeView{proof: p, terminals: p.directory}
	return directory.findKey(appendDirectoryKey(buffer[:0], name))
}

func (p *Proof) newView(name string, directoryLeaf *terminal) treeView {
	tree := p.trees[directoryLeaf.partStart]
	return treeView{p, name, tree.kind, p.terminals[tree.terminalStart:tree.terminalEnd]}
}

func (p *Proof) openCountedTree(name string) (treeView, error) {
	view, err := p.openTree(name)
	if err == nil && view.kind == Plain {
		err = fmt.Errorf("%w: tree %q is %v, expected it to have counts", ErrInvalidProof, name, view.kind)
	}
	return view, err
}

func (v *treeView) getKey(node *terminal) []byte {
	return v.proof.keys[node.keyStart:node.keyEnd:node.keyEnd]
}

func (v *treeView) getLabel(node *terminal) Label { return Label{v.getKey(node), int(node.labelBits)} }

// countBelow returns the number of terminals whose smallest possible key is less than bound.
func (v *treeView) countBelow(bound []byte) int {
	return sort.Search(len(v.terminals), func(index int) bool { return bytes.Compare(v.getKey(&v.terminals[index]), bound) >= 0 })
}

// findStart returns the index of the first terminal that can hold a key of at least bound.
func (v *treeView) findStart(bound []byte) int {
	index := v.countBelow(bound)
	if index > 0 && v.terminals[index-1].pruned && v.getLabel(&v.terminals[index-1]).Locate(bound) == Inside {
		return index - 1
	}
	return index
}

// findKey returns the leaf with this key, the pruned node that can hold it, or nil if it is absent.
func (v *treeView) findKey(key []byte) *terminal {
	// The search ends with the number of terminals whose smallest possible key is at most key.
	prefix, low := getKeyPrefix(key), 0
	for high := len(v.terminals); low < high; {
		middle := int(uint(low+high) >> 1)
		if node := &v.terminals[middle]; node.keyPrefix < prefix || node.keyPrefix == prefix && bytes.Compare(v.getKey(node), key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == 0 {
		return nil
	}
	node := &v.terminals[low-1]
	if bits.LeadingZeros64(node.keyPrefix^prefix) < min(int(node.labelBits), 64) {
		return nil
	}
	if bytes.Equal(v.getKey(node), key) || node.pruned && v.getLabel(node).Locate(key) == Inside {
		return node
	}
	return nil
}

// getKeyPrefix returns the first 8 bytes of key, padded with zeros. Unequal prefixes sort like their keys.
func getKeyPrefix(key []byte) (prefix uint64) {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	for index, value := range key {
		prefix |= uint64(value) << ((56 - 8*index) & 63)
	}
	return prefix
}

// findRange returns the terminals that can hold a key of r.
func (v *treeView) findRange(r Range) []terminal {
	switch {
	case r.IsEmpty():
		return nil
	case r.End == nil:
		return v.terminals[v.findStart(r.Start):]
	default:
		return v.terminals[v.findStart(r.Start):v.countBelow(r.End)]
	}
}

func getInOrder(terminals []terminal, position int, descending bool) *terminal {
	if descending {
		return &terminals[len(terminals)-1-position]
	}
	return &terminals[position]
}

func (v *treeView) newPrunedError(node *terminal) error {
	return fmt.Errorf("%w: the query reaches a pruned node of tree %q, with the first %d bits of %x",
		ErrInvalidProof, v.name, node.labelBits, v.getKey(node))
}

// appendEntry appends the entry of node, which is nil for an absent key.
func (v *treeView) appendEntry(destination []Entry, node *terminal, parts PartMask) ([]Entry, error) {
	destination = append(destination, Entry{})
	switch {
	case node == nil:
		return destination, nil
	case node.pruned:
		return nil, v.newPrunedError(node)
	case node.withheld&parts != 0:
		return nil, fmt.Errorf("%w: it withholds parts %#b of key %x of tree %q", ErrInvalidProof, node.withheld&parts, v.getKey(node), v.name)
	}
	entry := &destination[len(destination)-1]
	entry.Key, entry.Parts = v.getKey(node), v.proof.parts[node.partStart:node.partEnd:node.partEnd]
	return destination, nil
}

// Scan implements Reader.
func (p *Proof) Scan(destination []Entry, tree string, r Range, descending bool, limit int, parts PartMask) ([]Entry, error) {
	if limit <= 0 || r.IsEmpty() {
		return destination, nil
	}
	view, err := p.openTree(tree)
	if err != nil {
		return nil, err
	}
	terminals := view.findRange(r)
	for position := range min(limit, len(terminals)) {
		if destination, err = view.appendEntry(destination, getInOrder(terminals, position, descending), parts); err != nil {
			return nil, err
		}
	}
	return destination, nil
}

// Lookup implements Reader.
func (p *Proof) Lookup(destination []Entry, tree string, keys [][]byte, parts PartMask) ([]Entry, error) {
	if len(keys) == 0 {
		return destination, nil
	}
	view, err := p.openTree(tree)
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		if destination, err = view.appendEntry(destination, view.findKey(key), parts); err != nil {
			return nil, err
		}
	}
	return destination, nil
}

// Include implements Reader.
func (p *Proof) Include(tree string, keys [][]byte, parts PartMask) error {
	_, err := p.Lookup(nil, tree, keys, parts)
	return err
}

// ShowsEmpty reports whether the proof shows that tree has no key in r.
func (p *Proof) ShowsEmpty(tree string, r Range) bool {
	view, err := p.openTree(tree)
	return err == nil && len(view.findRange(r)) == 0
}

// AppendLeafKeys appends the key of each leaf of tree that the proof has. It says nothing about other keys.
func (p *Proof) AppendLeafKeys(destination [][]byte, tree string) [][]byte {
	node := p.findDirectoryTerminal(tree)
	if !p.verified || node == nil || node.pruned {
		return destination
	}
	view := p.newView(tree, node)
	for index := range view.terminals {
		if leaf := &view.terminals[index]; !leaf.pruned {
			destination = append(destination, view.getKey(leaf))
		}
	}
	return destination
}

// LookupPartHash returns HashPart of one part of the leaf with this key, whether or not the proof
// reveals the part. found is false if the leaf is absent.
func (p *Proof) LookupPartHash(tree string, key []byte, partIndex int) (hash Hash, found bool, err error) {
	view, err := p.openTree(tree)
	if err != nil {
		return Hash{}, false, err
	}
	node := view.findKey(key)
	entries, err := view.appendEntry(make([]Entry, 0, 1), node, 0)
	switch {
	case node == nil || err != nil:
		return Hash{}, false, err
	case node.withheld>>partIndex&1 != 0:
		return Hash(entries[0].Parts[partIndex]), true, nil
	default:
		return HashPart(entries[0].GetPart(partIndex)), true, nil
	}
}

// Aggregate implements Reader.
func (p *Proof) Aggregate(destination []Aggregate, tree string, ranges []Range) ([]Aggregate, error) {
	view, treeErr := p.openCountedTree(tree)
	for _, r := range ranges {
		if treeErr != nil && !r.IsEmpty() {
			return nil, treeErr
		}
		var total Aggregate
		terminals := view.findRange(r)
		for index := range terminals {
			node := &terminals[index]
			if node.pruned && !view.getLabel(node).IsWithin(r) {
				return nil, view.newPrunedError(node)
			}
			total = total.Add(node.aggregate)
		}
		destination = append(destination, total)
	}
	return destination, nil
}

// Select implements Reader.
func (p *Proof) Select(tree string, r Range, descending bool, offset uint64) ([]byte, error) {
	if r.IsEmpty() {
		return nil, nil
	}
	view, err := p.openCountedTree(tree)
	if err != nil {
		return nil, err
	}
	terminals := view.findRange(r)
	for position := range terminals {
		node := getInOrder(terminals, position, descending)
		if node.pruned && (offset < node.aggregate.Count || !view.getLabel(node).IsWithin(r)) {
			return nil, view.newPrunedError(node)
		}
		if offset < node.aggregate.Count {
			return view.getKey(node), nil
		}
		offset -= node.aggregate.Count
	}
	return nil, nil
}

// TreeStatistics describes the part of a proof that covers one tree.
type TreeStatistics struct {
	Name string `json:"name"`
	// Bytes includes the parts that the tree is the first to send.
	Bytes       int `json:"bytes"`
	LeafCount   int `json:"leaf_count"`
	PrunedCount int `json:"pruned_count"`
}

// GetStatistics describes each tree of a verified proof, in name order.
func (p *Proof) GetStatistics() []TreeStatistics {
	var statistics []TreeStatistics
	for _, node := range p.directory {
		if node.pruned || !p.verified {
			continue
		}
		tree := p.trees[node.partStart]
		item := TreeStatistics{Name: string(p.keys[node.keyStart : node.keyEnd-1]), Bytes: tree.encodedBytes}
		for _, child := range p.terminals[tree.terminalStart:tree.terminalEnd] {
			if child.pruned {
				item.PrunedCount++
			} else {
				item.LeafCount++
			}
		}
		statistics = append(statistics, item)
	}
	return statistics
}
