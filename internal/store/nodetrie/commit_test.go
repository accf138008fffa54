package nodetrie_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/nodetrie"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func newDefaultFixture(t *testing.T) *fixture {
	return newFixture(t, trie.Summed, nodetrie.Options{Limits: node.GetDefaultLimits()})
}

func newPut(number uint64, text string) nodetrie.Change {
	return nodetrie.Change{Key: binary.BigEndian.AppendUint64(nil, number), Value: trie.NewValue([]byte(text))}
}

// listPuts returns the puts of the numbers from start to end, exclusive, that are step apart.
func listPuts(start, end, step uint64, text string) (changes []nodetrie.Change) {
	for number := start; number < end; number += step {
		changes = append(changes, newPut(number, text))
	}
	return changes
}

func convertToDeletions(changes []nodetrie.Change) []nodetrie.Change {
	for index := range changes {
		changes[index].IsDeleted = true
	}
	return changes
}

func isAlwaysTrue() bool { return true }

// countFewestLeaves returns the number of leaves that a bulk build of the latest entries has.
func (f *fixture) countFewestLeaves() int {
	f.evictLeaves(isAlwaysTrue)
	entries, err := nodetest.CheckTree(f.getLatest().root, f)
	if err != nil {
		f.Fatal(err)
	}
	var countLeaves func(entries []trie.Leaf) int
	countLeaves = func(entries []trie.Leaf) int {
		if f.options.Limits.Leaf.CanHold(entries) {
			return 1
		}
		_, split := node.FindSplit(entries)
		return countLeaves(entries[:split]) + countLeaves(entries[split:])
	}
	return countLeaves(entries)
}

func TestSingleInsertionsIntoEvictedLeavesKeepThemFull(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, getNumber := range map[string]func(index uint64) uint64{
		"ascending":  func(index uint64) uint64 { return 1000 * index },
		"descending": func(index uint64) uint64 { return ^(1000 * index) },
		"random":     func(uint64) uint64 { return random.Uint64() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDefaultFixture(t)
			f.options.Limits.Leaf.EntryCount = 16
			f.writer = nodetrie.NewWriter(f.memory, f.options)
			for index := range uint64(200) {
				f.commit(newPut(getNumber(index), "a"))
				f.evictLeaves(isAlwaysTrue)
				f.expire(0)
			}
			// A key that leaves the tree above a leaf's parent has to start a leaf, as it does in a bulk build.
			if actual, expected := len(f.listStubs()), f.countFewestLeaves(); actual != expected {
				t.Errorf("the tree has %d leaves, expected %d", actual, expected)
			}
		})
	}
}

func TestThinnedLeavesAndFragmentsMerge(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(listPuts(0, 8192, 1, "a")...)
	deletions := slices.DeleteFunc(listPuts(0, 8192, 1, ""), func(change nodetrie.Change) bool { return change.Key[7] == 0 && change.Key[6]%2 == 0 })
	f.commit(convertToDeletions(deletions)...)
	if stubs := f.listStubs(); len(stubs) != 1 || stubs[0].Subtree.Load().GetType() != node.FragmentType {
		t.Errorf("the remaining 16 entries are in %d leaves, expected one leaf of one fragment", len(stubs))
	}
}

func TestCommitLoadsOnlyTheLeavesThatItNeedsInOneBatch(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(listPuts(0, 256*200, 2, "a")...)
	f.evictLeaves(isAlwaysTrue)
	// Each leaf is full, so neither key beside the tree can join one.
	f.commit(newPut(1<<40, "a"), convertToDeletions(listPuts(1<<30, 1<<30+1, 1, ""))[0])
	if len(f.loadCounts) != 0 {
		t.Fatalf("keys outside all labels loaded %v leaves, expected none", f.loadCounts)
	}
	f.commit(listPuts(0, 256*180, 128, "b")...)
	if !slices.Equal(f.loadCounts, []int{90}) {
		t.Errorf("the loads have %v leaves, expected one load of 90", f.loadCounts)
	}
}

func TestFailedLoadChangesNothing(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(listPuts(0, 2000, 1, "a")...)
	stubCount := 0
	f.evictLeaves(func() bool { stubCount++; return stubCount > 4 })
	f.loadError = errors.New("read failed")
	f.expectNoEffect(func() {
		if _, err := f.writer.Commit(f.getLatest().root, listPuts(0, 2000, 3, "b"), 2, f); !errors.Is(err, f.loadError) {
			t.Fatalf("error is %v, expected %v", err, f.loadError)
		}
	})
}

type idleSource struct{}

func (idleSource) LoadSubtrees([]*node.Stub, []node.Reference) error { return nil }

func TestSourceThatCachesNothingIsAnError(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(newPut(1, "a"))
	f.evictLeaves(isAlwaysTrue)
	if _, err := f.writer.Commit(f.getLatest().root, listPuts(1, 2, 1, "b"), 2, idleSource{}); err == nil || !strings.Contains(err.Error(), "not cached") {
		t.Errorf("error is %v, expected one for the leaf that is not cached", err)
	}
}

func TestChangesWithoutEffectCopyNothing(t *testing.T) {
	f := newDefaultFixture(t)
	root := f.commit(listPuts(0, 2000, 2, "a")...).Root
	result := f.commit(append(listPuts(0, 2000, 2, "a"), convertToDeletions(listPuts(1, 2000, 2, ""))...)...)
	if result.Root != root || len(result.Retired.Blocks) > 0 {
		t.Errorf("root is %+v with %d retired blocks, expected %+v with none", result.Root, len(result.Retired.Blocks), root)
	}
}

func TestChangedLeafKeepsItsRecordUntilItsDeltaIsFull(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(listPuts(0, 200, 2, "a")...)
	f.evictLeaves(isAlwaysTrue)
	location, text := f.listStubs()[0].GetLocation(), strings.Repeat("b", 100)
	// The last key is outside the label.
	stub := f.commit(newPut(1, text), newPut(2, text), convertToDeletions(listPuts(4, 5, 1, ""))[0], newPut(1<<20, text)).AddedStubs[0]
	if stub.GetLocation() != location || len(stub.GetDelta()) < 3*len(text) {
		t.Fatalf("the stub has location %d and a delta of %d bytes, expected location %d and three values", stub.GetLocation(), len(stub.GetDelta()), location)
	}
	stub = f.commit(listPuts(10, uint64(10+leaf.MaxDeltaBytes/len(text)), 1, text)...).AddedStubs[0]
	if stub.GetLocation() != 0 || len(stub.GetDelta()) != 0 {
		t.Errorf("the stub has location %d and a delta of %d bytes, expected neither", stub.GetLocation(), len(stub.GetDelta()))
	}
}

func TestLeafWithoutAnEntryOfItsRecordIsUnsaved(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(newPut(1, "a"))
	f.evictLeaves(isAlwaysTrue)
	if stub := f.commit(convertToDeletions(listPuts(1, 2, 1, ""))[0], newPut(2, "a")).AddedStubs[0]; stub.GetLocation() != 0 {
		t.Errorf("location is %d, expected 0", stub.GetLocation())
	}
}

func TestNewStubsInheritTheUsageOfTheirLeaf(t *testing.T) {
	const usage = 6
	f := newDefaultFixture(t)
	f.commit(newPut(0, "a")).AddedStubs[0].Usage.Store(usage)
	f.commit(newPut(1000, "b"))
	f.commit(listPuts(1, 300, 1, "a")...)
	stubs := f.listStubs()
	if len(stubs) < 2 || slices.ContainsFunc(stubs, func(stub *node.Stub) bool { return stub.Usage.Load() != usage|node.UsedFlag }) {
		t.Errorf("the leaf has become %d, expected several with usage %d", len(stubs), usage|node.UsedFlag)
	}
}

func TestKeyMayBeAPrefixOfOneThatTheCommitDeletes(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(listPuts(0, 1000, 1, "a")...)
	f.evictLeaves(isAlwaysTrue)
	f.commit(append(convertToDeletions(listPuts(0, 1000, 1, "")), nodetrie.Change{Key: []byte{0}})...)
	f.commit(append(listPuts(0, 1000, 1, "a"), nodetrie.Change{Key: []byte{0}, IsDeleted: true})...)
}

func TestKeyOfInvalidLengthIsAnError(t *testing.T) {
	f := newDefaultFixture(t)
	for _, length := range []int{0, trie.MaxKeyBytes + 1} {
		_, err := f.writer.Commit(f.getLatest().root, []nodetrie.Change{newPut(1, "a"), {Key: make([]byte, length)}}, 1, f)
		if err == nil || !strings.Contains(err.Error(), "expected 1 to 1024") {
			t.Errorf("error for a key of %d bytes is %v, expected one that names the limits", length, err)
		}
	}
}

func TestLargestEntryIsNotCopiedByItsNeighbors(t *testing.T) {
	f := newDefaultFixture(t)
	part, key := trie.NewPart(bytes.Repeat([]byte{7}, trie.MaxPartBytes)), bytes.Repeat([]byte{1}, trie.MaxKeyBytes)
	f.commit(nodetrie.Change{Key: key, Parts: slices.Repeat([]trie.Part{part}, trie.MaxPartCount)})
	if retired := f.commit(nodetrie.Change{Key: []byte{0}}, nodetrie.Change{Key: []byte{2}}).Retired; retired.ByteCount > 0 {
		t.Errorf("the neighbors retired %d bytes, expected 0", retired.ByteCount)
	}
	f.commit(nodetrie.Change{Key: key, IsDeleted: true})
	if f.expire(0); f.memory.GetUsedBytes() > 1<<10 {
		t.Errorf("two keys use %d bytes, expected at most 1 KiB", f.memory.GetUsedBytes())
	}
}

// orderedSource loads a leaf only when the commit waits for a key that is at or after it.
type orderedSource struct {
	*fixture
	uncached []*node.Stub
	// maxLoadCount is the largest number of leaves that one call of WaitForKey has loaded.
	maxLoadCount int
}

func (s *orderedSource) WaitForKey(key []byte) {
	loadCount := 0
	for ; len(s.uncached) > 0 && bytes.Compare(s.uncached[0].GetLabel().Key, key) <= 0; s.uncached = s.uncached[1:] {
		s.uncached[0].Subtree.Store(s.readLeaf(s.uncached[0], s.memory))
		loadCount++
	}
	s.maxLoadCount = max(s.maxLoadCount, loadCount)
}

func TestCommitFollowsItsPrefetchInKeyOrder(t *testing.T) {
	f := newDefaultFixture(t)
	f.commit(listPuts(0, 256*200, 2, "a")...)
	f.evictLeaves(isAlwaysTrue)
	source := &orderedSource{fixture: f, uncached: f.listStubs()}
	result, err := f.writer.Commit(f.getLatest().root, listPuts(0, 256*200, 128, "b"), f.version+1, source)
	if err != nil {
		t.Fatal(err)
	}
	if len(f.loadCounts) > 0 || len(result.RemovedStubs) != 100 || source.maxLoadCount > 8 {
		t.Errorf("the commit loaded %v leaves, changed %d and waited for %d at once, expected none, 100 and at most 8", f.loadCounts, len(result.RemovedStubs), source.maxLoadCount)
	}
}
