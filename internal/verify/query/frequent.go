package query

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// copyFinder is the scratch space of the reads of a primary index, some of which copies in the collection's
// frequent tree answer. A copy equals its entry, so the result does not depend on which ones a server uses.
// See journal/frequent-targets.md.
type copyFinder struct {
	// primaryKeys and copyKeys are the keys to read from each tree. hasCopy tells, for each key that is
	// looked up, which of the two lists holds it.
	primaryKeys, copyKeys [][]byte
	hasCopy               []bool
	revealedKeys          [][]byte
	entries               []trie.Entry
}

// planCopies lets the lookups of n read copies. A server spares the search in a collection that gets none.
func (n *node) planCopies() {
	c := n.collection
	if n.frequentTree = c.GetFrequentTree(); len(c.PinnedBy) > 0 || len(c.Embedded) > 0 {
		n.tiersTree = c.GetTiersTree()
	}
}

// splitKeys sets the key lists of e.copies. A client takes each copy that its proof has, and a server each that exists.
func (e *Executor) splitKeys(n *node, keys [][]byte) (err error) {
	f := &e.copies
	f.primaryKeys, f.copyKeys, f.hasCopy = f.primaryKeys[:0], f.copyKeys[:0], f.hasCopy[:0]
	f.revealedKeys, f.entries = f.revealedKeys[:0], f.entries[:0]
	if proof, isProof := e.reader.(*trie.Proof); n.frequentTree != "" && isProof {
		f.revealedKeys = proof.AppendLeafKeys(f.revealedKeys, n.frequentTree)
		slices.SortFunc(f.revealedKeys, func(a, b []byte) int { return bytes.Compare(a[1:], b[1:]) })
	} else if n.tiersTree != "" && e.TierReader != nil {
		if f.entries, err = e.TierReader.Lookup(f.entries, n.tiersTree, keys, 1); err != nil {
			return err
		}
	}
	for index, key := range keys {
		var copyKey []byte
		if start := len(e.arena); len(f.entries) > 0 && f.entries[index].Key != nil {
			e.arena = append(append(e.arena, f.entries[index].GetPart(0)...), key...)
			copyKey = e.getStored(start)
		} else if position, found := slices.BinarySearchFunc(f.revealedKeys, key, compareCopyKey); found {
			copyKey = f.revealedKeys[position]
		}
		if f.hasCopy = append(f.hasCopy, copyKey != nil); copyKey != nil {
			f.copyKeys = append(f.copyKeys, copyKey)
		} else {
			f.primaryKeys = append(f.primaryKeys, key)
		}
	}
	return nil
}

func compareCopyKey(copyKey, primaryKey []byte) int { return bytes.Compare(copyKey[1:], primaryKey) }

// lookUpPrimary sets e.entries to the entry of each of keys in the primary index of n. Only their parts are specified.
func (e *Executor) lookUpPrimary(n *node, keys [][]byte) (err error) {
	f := &e.copies
	if err = e.splitKeys(n, keys); err == nil {
		f.entries, err = e.reader.Lookup(f.entries[:0], n.frequentTree, f.copyKeys, n.parts)
	}
	if err == nil {
		f.entries, err = e.reader.Lookup(f.entries, n.index.Tree, f.primaryKeys, n.parts)
	}
	if e.entries = e.entries[:0]; err != nil {
		return err
	}
	copyIndex, primaryIndex := 0, len(f.copyKeys)
	for _, hasCopy := range f.hasCopy {
		next := &primaryIndex
		if hasCopy {
			next = &copyIndex
		}
		e.entries = append(e.entries, f.entries[*next])
		*next++
	}
	return nil
}

// includePrimary selects what lookUpPrimary selects.
func (e *Executor) includePrimary(n *node, keys [][]byte) error {
	if _, isProof := e.reader.(*trie.Proof); !isProof && (n.tiersTree == "" || e.TierReader == nil) {
		return e.reader.Include(n.index.Tree, keys, n.parts)
	}
	if err := e.splitKeys(n, keys); err != nil {
		return err
	}
	if err := e.reader.Include(n.frequentTree, e.copies.copyKeys, n.parts); err != nil {
		return err
	}
	return e.reader.Include(n.index.Tree, e.copies.primaryKeys, n.parts)
}
