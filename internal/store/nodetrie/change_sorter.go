package nodetrie

import (
	"bytes"
	"fmt"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// changeSorter orders and checks the changes of a commit. It is reusable.
type changeSorter struct {
	keys   keySorter
	sorted []*Change
}

// sortChanges returns the last change of each key, in key order. The result is valid until release.
func (s *changeSorter) sortChanges(changes []Change) ([]*Change, error) {
	order := s.keys.sort(len(changes), func(index int) []byte { return changes[index].Key })
	var lastPut []byte
	for position, index := range order {
		change := &changes[index]
		if len(change.Key) == 0 || len(change.Key) > trie.MaxKeyBytes {
			return nil, fmt.Errorf("key has %d bytes, expected 1 to %d", len(change.Key), trie.MaxKeyBytes)
		}
		if position+1 < len(order) && bytes.Equal(change.Key, changes[order[position+1]].Key) {
			continue
		}
		if !change.IsDeleted {
			if lastPut != nil && len(lastPut) < len(change.Key) && bytes.HasPrefix(change.Key, lastPut) {
				return nil, newPrefixError(lastPut, change.Key)
			}
			lastPut = change.Key
		}
		s.sorted = append(s.sorted, change)
	}
	return s.sorted, nil
}

func (s *changeSorter) release() {
	clear(s.sorted)
	s.sorted = s.sorted[:0]
}

func countSharedBits(a, b []byte) int {
	if bit := trie.FindCritBit(a, b); bit >= 0 {
		return bit
	}
	return 8 * min(len(a), len(b))
}
