package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/activity"
	"github.com/proofjoin/proofjoin/internal/verify/schema"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// witness is a document that a proof reveals in the primary index, with its key in an index that has activity sets.
//
// A set counts the entries of each fingerprint. If a proof has that many witnesses, they are all of those entries, and
// no range of the index needs a proof. Documents of one period are neighbors in a primary index of time-ordered ids, so
// their paths there are less than half as long.
type witness struct {
	bucket      activity.Bucket
	fingerprint uint32
	key         []byte
}

func compareWitnesses(a, b witness) int {
	return cmp.Or(cmp.Compare(a.bucket, b.bucket), cmp.Compare(a.fingerprint, b.fingerprint))
}

// listWitnesses sets activityWalk.witnesses.
func (s scan) listWitnesses(proof *trie.Proof) {
	w := s.walk
	s.entries = proof.AppendRevealed(s.entries[:0], s.collection.Primary().Tree, 1<<schema.BodyPart)
	for _, entry := range s.entries {
		values, err := s.collection.Split(w.values, entry.Key, entry.GetPart(schema.BodyPart))
		if err != nil {
			continue
		}
		w.values = values
		w.keys, s.arena = s.index.AppendKeys(w.keys[:0], s.arena, values, nil)
		for _, key := range w.keys {
			bucket, fingerprint := s.index.LocateActivity(key)
			w.witnesses = append(w.witnesses, witness{bucket, fingerprint, key})
		}
	}
	slices.SortFunc(w.witnesses, compareWitnesses)
}

// findWitnesses returns the witnesses of element, or nil unless each of its entries has one.
func (w *activityWalk) findWitnesses(bucket activity.Bucket, element activity.Element) []witness {
	target := witness{bucket: bucket, fingerprint: element.Fingerprint}
	start, _ := slices.BinarySearchFunc(w.witnesses, target, compareWitnesses)
	end := start
	for end < len(w.witnesses) && compareWitnesses(w.witnesses[end], target) == 0 {
		end++
	}
	if int64(end-start) != element.Count {
		return nil
	}
	return w.witnesses[start:end]
}

// isWitnessed reports whether a server proves the entry with this key in the primary index.
func (n *nodeState) isWitnessed(key []byte) bool {
	index, isStart := slices.BinarySearchFunc(n.witnessed, key, func(r trie.Range, key []byte) int { return bytes.Compare(r.Start, key) })
	return isStart || index > 0 && n.witnessed[index-1].Contains(key)
}

// lookUpEntries appends the entry of each of Executor.keys, which exist in the index. The parts of a witness come from
// the primary index, which has the same ones.
func (s scan) lookUpEntries(destination []trie.Entry, parts trie.PartMask) (_ []trie.Entry, err error) {
	proof, isProof := s.reader.(*trie.Proof)
	if len(s.state.witnessed) == 0 && (!isProof || !s.allowsWitnesses || !proof.HasTree(s.activityTree)) {
		return s.reader.Lookup(destination, s.index.Tree, s.keys, parts)
	}
	w, primaryTree := s.getWalk(), s.collection.Primary().Tree
	w.keys, w.primaryKeys = w.keys[:0], w.primaryKeys[:0]
	for _, key := range s.keys {
		start := len(s.arena)
		s.arena = s.index.AppendPrimaryKey(s.arena, key)
		if primaryKey := s.getStored(start); isProof && proof.Reveals(primaryTree, primaryKey, parts) || s.state.isWitnessed(key) {
			w.primaryKeys = append(w.primaryKeys, primaryKey)
		} else {
			w.keys = append(w.keys, key)
		}
	}
	if s.entries, err = s.reader.Lookup(s.entries[:0], s.index.Tree, w.keys, parts); err == nil {
		s.entries, err = s.reader.Lookup(s.entries, primaryTree, w.primaryKeys, parts)
	}
	if err != nil {
		return nil, err
	}
	indexCount, primaryCount := 0, 0
	for _, key := range s.keys {
		if indexCount < len(w.keys) && bytes.Equal(key, w.keys[indexCount]) {
			destination, indexCount = append(destination, s.entries[indexCount]), indexCount+1
		} else {
			destination, primaryCount = append(destination, trie.Entry{Key: key, Parts: s.entries[len(w.keys)+primaryCount].Parts}), primaryCount+1
		}
	}
	return destination, nil
}
