package nodetrie_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func drawOptions(random *rand.Rand) nodetrie.Options {
	options := nodetrie.Options{Limits: node.GetDefaultLimits(), AllowsSparse: random.IntN(2) == 0}
	if random.IntN(2) == 0 {
		options.Limits.Fragment = node.SizeLimit{EntryCount: fragment.MaxItemCount, ByteCount: fragment.MaxDataBytes}
	}
	if random.IntN(2) == 0 {
		options.Limits.Leaf = node.SizeLimit{EntryCount: 1 + random.IntN(40), ByteCount: 1 << (8 + random.IntN(7))}
		options.Limits.Fragment = node.SizeLimit{EntryCount: 1 + random.IntN(20), ByteCount: 1 << (7 + random.IntN(6))}
	}
	return options
}

// drawChanges returns changes to the keys of candidates, which are scattered or consecutive, and may repeat.
func drawChanges(random *rand.Rand, candidates []trie.Leaf) []nodetrie.Change {
	changes := make([]nodetrie.Change, 1+random.IntN([]int{1, 5, 60, 2 * len(candidates)}[random.IntN(4)]))
	deletedPercent, isConsecutive, start := []int{0, 0, 30, 90, 100}[random.IntN(5)], random.IntN(2) == 0, random.IntN(len(candidates))
	for index := range changes {
		own := candidates[random.IntN(len(candidates))]
		if isConsecutive {
			own = candidates[(start+index)%len(candidates)]
		}
		change := nodetrie.Change{Key: own.Key, Value: own.Value, IsDeleted: random.IntN(100) < deletedPercent}
		switch other := candidates[random.IntN(len(candidates))].Value; {
		case change.IsDeleted && random.IntN(20) == 0:
			change.Key = own.Key[:1+random.IntN(len(own.Key))]
		case random.IntN(3) == 0:
			change.Value = other
		case random.IntN(2) == 0:
			parts := append(own.Value.AppendParts(nil), trie.Part{}, trie.Part{})
			parts[random.IntN(len(parts))] = other.GetPart(0)
			change.Parts = parts
		}
		changes[index] = change
	}
	return changes
}

func TestCommitsMatchTheModel(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			f := newFixture(t, trie.Kind(seed%3), drawOptions(random))
			candidates := nodetest.GenerateEntries(random, []int{4, 60, 700}[random.IntN(3)])
			evictedPercent := []int{0, 20, 100}[random.IntN(3)]
			for range 25 {
				changes := drawChanges(random, candidates)
				switch random.IntN(10) {
				case 0:
					f.expectNoEffect(func() { f.writer.Discard(f.mustCommit(changes)) })
				case 1:
					f.checkPrefixError(random, changes)
				default:
					f.commit(changes...)
				}
				f.checkSnapshot(f.snapshots[random.IntN(len(f.snapshots))])
				f.expire(random.IntN(4))
				f.evictLeaves(func() bool { return random.IntN(100) < evictedPercent })
			}
			var deletions []nodetrie.Change
			for _, candidate := range candidates {
				deletions = append(deletions, nodetrie.Change{Key: candidate.Key, IsDeleted: true})
			}
			f.commit(deletions...)
			if f.expire(0); f.memory.GetUsedBytes() != 0 {
				t.Errorf("the empty tree uses %d bytes, expected 0", f.memory.GetUsedBytes())
			}
		})
	}
}

// checkPrefixError adds a key to changes that is a prefix or an extension of one that they would leave.
func (f *fixture) checkPrefixError(random *rand.Rand, changes []nodetrie.Change) {
	keys := slices.Sorted(maps.Keys(applyToModel(f.getLatest().model, changes)))
	if len(keys) == 0 {
		return
	}
	key := []byte(keys[random.IntN(len(keys))])
	if len(key) == trie.MaxKeyBytes || len(key) > 1 && random.IntN(2) == 0 {
		key = key[:1+random.IntN(len(key)-1)]
	} else {
		key = append(key, byte(random.Uint32()))
	}
	f.expectNoEffect(func() {
		if _, err := f.writer.Commit(f.getLatest().root, append(changes, nodetrie.Change{Key: key}), f.version+1, f); !errors.Is(err, nodetrie.ErrNotPrefixFree) {
			f.Fatalf("error for key %x is %v, expected ErrNotPrefixFree", key, err)
		}
	})
}

func areEntriesEqual(a, b trie.Leaf) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}
