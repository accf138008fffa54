package prover

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// read is one call of a reader. It returns a description of the result.
type read func(reader trie.Reader) (string, error)

func describeEntries(entries []trie.Entry, parts trie.PartMask) string {
	var description []byte
	for _, entry := range entries {
		description = fmt.Appendf(description, "%x:%d", entry.Key, len(entry.Parts))
		for index, part := range entry.Parts {
			if parts>>index&1 != 0 {
				description = fmt.Appendf(description, ",%x", part)
			}
		}
		description = append(description, ' ')
	}
	return string(description)
}

// newScan returns a scan that also prefetches a prefix, which must neither load nor select anything.
func newScan(name string, r trie.Range, descending bool, limit int, parts trie.PartMask) read {
	return func(reader trie.Reader) (string, error) {
		if prefetcher, ok := reader.(trie.PrefixPrefetcher); ok {
			prefetcher.PrefetchPrefix(name, r.End)
		}
		entries, err := reader.Scan(nil, name, r, descending, limit, parts)
		return describeEntries(entries, parts), err
	}
}

func newLookup(name string, parts trie.PartMask, keys ...[]byte) read {
	return func(reader trie.Reader) (string, error) {
		entries, err := reader.Lookup(nil, name, keys, parts)
		return describeEntries(entries, parts), err
	}
}

func newInclude(name string, parts trie.PartMask, keys ...[]byte) read {
	return func(reader trie.Reader) (string, error) { return "", reader.Include(name, keys, parts) }
}

func newAggregate(name string, ranges ...trie.Range) read {
	return func(reader trie.Reader) (string, error) {
		totals, err := reader.Aggregate(nil, name, ranges)
		return fmt.Sprint(totals), err
	}
}

func newSelect(name string, r trie.Range, descending bool, offset uint64) read {
	return func(reader trie.Reader) (string, error) {
		key, err := reader.Select(name, r, descending, offset)
		return fmt.Sprintf("%x", key), err
	}
}

// newPrefetchedScans announces its scans, as a merge does.
func newPrefetchedScans(name string, ranges []trie.Range, descending bool, limit int) read {
	return func(reader trie.Reader) (description string, err error) {
		if prefetcher, ok := reader.(trie.Prefetcher); ok {
			err = prefetcher.PrefetchScans(name, ranges, descending, limit)
		}
		for _, r := range ranges {
			entries, scanErr := newScan(name, r, descending, limit, 0)(reader)
			description, err = description+entries, errors.Join(err, scanErr)
		}
		return description, err
	}
}

func generateRead(random *rand.Rand, tree *testTree) read {
	parts, descending, r := trie.PartMask(random.IntN(8)), random.IntN(2) == 0, tree.generateRange(random)
	count := random.IntN([]int{3, 20, 500}[random.IntN(3)])
	switch choice := random.IntN(7); {
	case choice == 0:
		return newLookup(tree.Name, parts, tree.generateKeys(random)...)
	case choice == 1:
		return newInclude(tree.Name, parts, tree.generateKeys(random)...)
	case choice == 2:
		return newPrefetchedScans(tree.Name, []trie.Range{r, tree.generateRange(random)}, descending, count)
	case choice == 3 && tree.Name != trie.Plain.String():
		return newAggregate(tree.Name, r, tree.generateRange(random))
	case choice == 4 && tree.Name != trie.Plain.String():
		return newSelect(tree.Name, r, descending, []uint64{uint64(count), math.MaxUint64}[random.IntN(10)/9])
	}
	return newScan(tree.Name, r, descending, []int{count, math.MaxInt}[random.IntN(10)/9], parts)
}

func generateReads(random *rand.Rand, state *testState) []read {
	reads := make([]read, 1+random.IntN(5))
	for index := range reads {
		reads[index] = generateRead(random, state.trees[random.IntN(len(state.trees))])
	}
	return reads
}

// checkReads compares the results and the proof of reads with those of the model, and checks that each load was needed.
func checkReads(t *testing.T, p *Prover, state *testState, reads ...read) {
	t.Helper()
	p.Reset(state)
	state.model.Reset()
	for _, tree := range state.trees {
		tree.resetLoads()
	}
	for index, read := range reads {
		if actual, expected := must(read(p)), must(read(state.model)); actual != expected {
			t.Fatalf("read %d returned %s, expected %s", index, actual, expected)
		}
		if index == 3 {
			must(p.AppendProof(nil)) // Reads may follow a proof.
		}
	}
	if actual, expected := must(p.AppendProof(nil)), must(state.model.AppendProof(nil)); !bytes.Equal(actual, expected) {
		t.Fatalf("the proof of %v is %x, expected %x", state.model.Selections, actual, expected)
	}
	for _, tree := range state.trees {
		isLoaded := map[*testStub]bool{}
		for _, load := range tree.loads {
			label := trie.Label{Key: load.first, Bits: load.labelBits}
			isOpened := slices.ContainsFunc(state.model.Selections[tree.Name], func(s trie.Selection) bool { return s.Opens(label) })
			isSmall := load.stub.GetCount() == 1 && trie.IsSmallLeafLength(load.labelBits, int(load.stub.ByteCount))
			if isLoaded[load] || !isOpened && !isSmall {
				t.Fatalf("leaf %x of tree %q was loaded again (%t), or is pruned in the proof of %v", load.first, tree.Name, isLoaded[load], state.model.Selections)
			}
			isLoaded[load] = true
		}
	}
}

func runSeeds(t *testing.T, seedCount uint64, test func(t *testing.T, random *rand.Rand)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func TestRandomReadsEqualTheModel(t *testing.T) {
	var p Prover
	runSeeds(t, 200, func(t *testing.T, random *rand.Rand) {
		state := generateState(t, random, random.IntN(3) == 0)
		for range 20 {
			state.cacheLeaves(random, float64(random.IntN(3))/2)
			checkReads(t, &p, state, generateReads(random, state)...)
		}
	})
}

// The keys and bounds are all short strings over a few bytes, so each relation of a bound to a label occurs.
func TestEveryBoundAndLimitOfSmallTrees(t *testing.T) {
	alphabet := []byte{0x00, 0x01, 0x80, 0xff}
	bounds := [][]byte{nil, {}}
	for _, first := range alphabet {
		bounds = append(bounds, []byte{first})
		for _, second := range alphabet {
			bounds = append(bounds, []byte{first, second}, []byte{first, second, 0})
		}
	}
	var p Prover
	runSeeds(t, 8, func(t *testing.T, random *rand.Rand) {
		content := trie.TreeContent{Name: "t", Kind: trie.Counted}
		for _, key := range bounds {
			if len(key) == 2 && random.IntN(3) == 0 {
				content.Leaves = append(content.Leaves, trie.Leaf{Key: key, Value: trie.NewValue(make([]byte, 40*random.IntN(2)))})
			}
		}
		tree := newTestTree(content, generateLayout(t, random, content.Kind, random.IntN(3) == 0))
		state := newTestState(tree)
		for _, start := range bounds {
			checkReads(t, &p, state, newLookup("t", 1, start))
			for _, end := range bounds {
				r := trie.Range{Start: start, End: end}
				state.cacheLeaves(random, 0.5)
				tree.pruneLeaves(random)
				checkReads(t, &p, state, newAggregate("t", r))
				for count := range len(tree.listEntries(r, false)) + 2 {
					for _, descending := range []bool{false, true} {
						checkReads(t, &p, state, newScan("t", r, descending, count, 1))
						checkReads(t, &p, state, newSelect("t", r, descending, uint64(count)))
						checkScan(t, tree, r, descending, count, math.MaxInt)
					}
				}
			}
		}
	})
}

func TestReadsDuringConcurrentEviction(t *testing.T) {
	var p Prover
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		state := generateState(t, random, false)
		var isDone atomic.Bool
		var writer sync.WaitGroup
		defer writer.Wait()
		defer isDone.Store(true)
		writerRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
		writer.Go(func() {
			for !isDone.Load() {
				state.trees[writerRandom.IntN(len(state.trees))].cacheLeaves(writerRandom, 0.5)
				state.trees[writerRandom.IntN(len(state.trees))].pruneLeaves(writerRandom)
			}
		})
		for range 20 {
			checkReads(t, &p, state, generateReads(random, state)...)
			checkTreeReads(t, random, state.trees[random.IntN(len(state.trees))])
		}
	})
}

// newEvictedState returns trees of 4,096 entries with 2-byte keys, in evicted leaves of 16 entries.
func newEvictedState(t *testing.T, names ...string) *testState {
	random := rand.New(rand.NewPCG(1, 0))
	var trees []*testTree
	for _, name := range names {
		content := trie.TreeContent{Name: name, Kind: trie.Counted}
		for number := range 4096 {
			content.Leaves = append(content.Leaves, trie.Leaf{Key: encodeNumber(number), Value: trie.NewValue(bytes.Repeat(encodeNumber(number), 20))})
		}
		l := generateLayout(t, random, content.Kind, false)
		l.leaf.EntryCount = 16
		trees = append(trees, newTestTree(content, l))
	}
	state := newTestState(trees...)
	state.cacheLeaves(random, 0)
	return state
}

func encodeNumber(number int) []byte { return []byte{byte(number >> 8), byte(number)} }

func newNumberRange(start, end int) trie.Range {
	return trie.Range{Start: encodeNumber(start), End: encodeNumber(end)}
}

func TestLoadsTakeFewRounds(t *testing.T) {
	state := newEvictedState(t, "a", "b")
	var manyKeys [][]byte
	for number := 0; number < 4096; number += 4 {
		manyKeys = append(manyKeys, encodeNumber(number))
	}
	for name, test := range map[string]struct {
		reads                 []read
		loadCount, roundCount int
	}{
		"scan from a leaf's start":   {[]read{newScan("a", newNumberRange(16, 4000), false, 160, 0)}, 10, 1},
		"scan from inside a leaf":    {[]read{newScan("a", newNumberRange(20, 4000), false, 160, 0)}, 11, 2},
		"descending scan to a bound": {[]read{newScan("a", newNumberRange(20, 100), true, 160, 0)}, 6, 1},
		"repeated scan":              {[]read{newScan("a", trie.Range{}, true, 32, 0), newScan("a", trie.Range{}, true, 32, 1)}, 2, 1},
		"prefetched scans":           {[]read{newPrefetchedScans("a", []trie.Range{newNumberRange(5, 900), newNumberRange(1000, 2000)}, false, 1)}, 2, 1},
		"aggregates":                 {[]read{newAggregate("a", newNumberRange(5, 900), newNumberRange(1024, 2001))}, 3, 1},
		"select":                     {[]read{newSelect("a", trie.Range{}, true, 1000)}, 1, 1},
		"keys outside the labels":    {[]read{newLookup("a", 0, []byte{0x0f, 0xff, 0}, encodeNumber(5000))}, 1, 1},
		"includes of two trees":      {[]read{newInclude("a", 0, manyKeys...), newInclude("b", 0, manyKeys[:8]...), newLookup("b", 0, manyKeys[9])}, 259, 1},
	} {
		t.Run(name, func(t *testing.T) {
			roundCount := 0
			p := Prover{BeforeWait: func() { roundCount++ }}
			checkReads(t, &p, state, test.reads...)
			if loadCount := len(state.trees[0].loads) + len(state.trees[1].loads); loadCount != test.loadCount || roundCount != test.roundCount || !p.HasReadDisk() {
				t.Errorf("%d loads took %d rounds, expected %d in %d", loadCount, roundCount, test.loadCount, test.roundCount)
			}
		})
	}
}

func TestSmallLeavesLoadInOneRound(t *testing.T) {
	content := trie.TreeContent{Name: "t"}
	for bit := range 8 {
		content.Leaves = append(content.Leaves, trie.Leaf{Key: []byte{1 << bit}})
	}
	random := rand.New(rand.NewPCG(1, 0))
	l := generateLayout(t, random, content.Kind, false)
	l.leaf.EntryCount = 1
	tree := newTestTree(content, l)
	tree.cacheLeaves(random, 0)
	if checkReads(t, new(Prover), newTestState(tree), newLookup("t", 0, []byte{1})); len(tree.loads) != 8 || tree.roundCount != 2 {
		t.Errorf("%d loads took %d rounds, expected 8 in 2", len(tree.loads), tree.roundCount)
	}
}

func TestLimitsAndErrors(t *testing.T) {
	state := newEvictedState(t, "a")
	tree, leafBytes := state.trees[0], node.CountBytes(state.trees[0].Leaves[:16])
	prove := func(p *Prover) ([]byte, error) {
		tree.resetLoads()
		p.Reset(state)
		if _, err := p.Scan(nil, "a", trie.Range{}, false, 32, 1); err != nil {
			return nil, err
		}
		return p.AppendProof(nil)
	}
	proof := must(prove(&Prover{MaxLoadBytes: 2 * leafBytes}))
	if _, err := prove(&Prover{MaxLoadBytes: 2*leafBytes - 1}); !errors.Is(err, engine.ErrProofTooLarge) || len(tree.loads) > 0 {
		t.Errorf("error is %v after %d loads, expected ErrProofTooLarge before the first", err, len(tree.loads))
	}
	must(prove(&Prover{MaxProofBytes: len(proof)}))
	if _, err := prove(&Prover{MaxProofBytes: len(proof) / 2}); !errors.Is(err, engine.ErrProofTooLarge) {
		t.Errorf("error is %v, expected ErrProofTooLarge", err)
	}
	tree.err = errors.New("read failed")
	var p Prover
	key := encodeNumber(5)
	for index, read := range []read{newScan("a", trie.Range{}, true, 1, 0), newLookup("a", 0, key), newInclude("a", 0, key), newAggregate("a", newNumberRange(1, 2)), newSelect("a", trie.Range{}, true, 1)} {
		p.Reset(state)
		_, err := read(&p)
		if err == nil {
			_, err = p.AppendProof(nil)
		}
		if !errors.Is(err, tree.err) {
			t.Errorf("read %d: error is %v, expected %v", index, err, tree.err)
		}
	}
	tree.err = nil
	checkReads(t, &p, state, newLookup("a", 0, key))
}

func TestOmittedLookupsHaveTheirResultsAndNoProof(t *testing.T) {
	p := Prover{OmitsLookups: true}
	runSeeds(t, 100, func(t *testing.T, random *rand.Rand) {
		state := generateState(t, random, random.IntN(3) == 0)
		state.cacheLeaves(random, float64(random.IntN(3))/2)
		expectedProof := must(state.model.AppendProof(nil))
		p.Reset(state)
		for _, tree := range state.trees {
			lookup := newLookup(tree.Name, trie.AllParts, tree.generateKeys(random)...)
			if actual, expected := must(lookup(&p)), must(lookup(state.model)); actual != expected {
				t.Fatalf("the lookup returned %s, expected %s", actual, expected)
			}
		}
		if proof := must(p.AppendProof(nil)); !bytes.Equal(proof, expectedProof) {
			t.Fatalf("the proof is %x, expected %x", proof, expectedProof)
		}
	})
}

func TestPlainTreeHasNoCounts(t *testing.T) {
	var p Prover
	p.Reset(generateState(t, rand.New(rand.NewPCG(1, 0)), false))
	for index, read := range []read{newAggregate("plain", trie.Range{}), newSelect("plain", trie.Range{}, false, 0)} {
		if _, err := read(&p); err == nil {
			t.Errorf("read %d: error is nil, expected a refusal", index)
		}
	}
}

func TestTreeSpansLocateTheNodes(t *testing.T) {
	state := newEvictedState(t, "a", "b", "c")
	var p Prover
	checkReads(t, &p, state, newLookup("b", 1, encodeNumber(7)), newAggregate("a", trie.Range{}))
	proof := must(p.AppendProof(nil))
	a, b := p.GetTreeSpan("a"), p.GetTreeSpan("b")
	hash := state.trees[0].root.GetHeader().Hash
	if expected := slices.Concat([]byte{byte(trie.PrunedNode)}, hash[:], []byte{0x80, 0x20}); !bytes.Equal(proof[a.Start:a.End], expected) || a.HasLongParts {
		t.Errorf("span %+v holds %x, expected %x and no long part", a, proof[a.Start:a.End], expected)
	}
	if !b.HasLongParts || !bytes.Contains(proof[b.Start:b.End], bytes.Repeat(encodeNumber(7), 20)) || p.GetTreeSpan("c") != (engine.TreeSpan{}) {
		t.Errorf("the spans are %+v and %+v, expected one with the long part and the zero value", b, p.GetTreeSpan("c"))
	}
}

func TestCachedProofAllocatesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	content := trie.TreeContent{Name: "t", Kind: trie.Summed}
	content.Leaves = slices.DeleteFunc(newEvictedState(t, "a").trees[0].Leaves, func(trie.Leaf) bool { return random.IntN(2) == 0 })
	tree := newTestTree(content, generateLayout(t, random, content.Kind, false))
	state, ranges := newTestState(tree), []trie.Range{newNumberRange(100, 3000), newNumberRange(7, 9)}
	keys := [][]byte{encodeNumber(1), encodeNumber(2000), encodeNumber(2001), encodeNumber(9000)}
	var p Prover
	var proof []byte
	var entries []trie.Entry
	var totals []trie.Aggregate
	allocationCount := testing.AllocsPerRun(5, func() {
		p.Reset(state)
		must(0, p.PrefetchScans("t", ranges, true, 1))
		entries = must(p.Scan(entries[:0], "t", ranges[0], true, 100, 1))
		entries = must(p.Lookup(entries, "t", keys, 2))
		totals = must(p.Aggregate(totals[:0], "t", ranges))
		must(p.Select("t", ranges[0], false, 500))
		proof = must(p.AppendProof(must(proof[:0], p.Include("t", keys, 1))))
	})
	if allocationCount != 0 || p.HasReadDisk() {
		t.Errorf("a proof makes %v allocations and HasReadDisk is %t, expected 0 and false", allocationCount, p.HasReadDisk())
	}
}
