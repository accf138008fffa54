package leaf

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/store/fragment"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/nodetest"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

type countingAllocator struct {
	node.HeapAllocator
	blockCount int
}

func (a *countingAllocator) Allocate(byteCount int) unsafe.Pointer {
	a.blockCount++
	return a.HeapAllocator.Allocate(byteCount)
}

// fixture is a leaf with a record and a delta.
type fixture struct {
	kind          trie.Kind
	entries       []trie.Leaf
	record, delta []byte
	allocator     countingAllocator
	decoder       Decoder
}

func newFixture(kind trie.Kind, entries []trie.Leaf) *fixture {
	return &fixture{kind: kind, entries: entries, record: new(Encoder).EncodeRecord(nil, "posts", entries)}
}

func (f *fixture) newBuilder() *fragment.Builder {
	return &fragment.Builder{Allocator: &f.allocator, Kind: f.kind, Limit: node.GetDefaultLimits().Fragment}
}

// newStub returns the stub of f.entries with delta.
func (f *fixture) newStub(delta []byte) *node.Stub {
	return node.NewStub(&f.allocator, &node.StubContent{
		Digest:    f.newBuilder().BuildSubtree(f.entries).GetHeader().GetDigest(),
		Label:     node.GetSharedLabel(f.entries[0].Key, f.entries[len(f.entries)-1].Key),
		Delta:     delta,
		ByteCount: uint32(node.CountBytes(f.entries)),
	})
}

func isSameEntry(a, b trie.Leaf) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value)
}

// decode fails the test unless record gives f.entries, or ErrCorrupt with nothing allocated.
func (f *fixture) decode(t *testing.T, stub *node.Stub, record []byte) error {
	t.Helper()
	blockCount := f.allocator.blockCount
	subtree, err := f.decoder.DecodeLeaf(stub, record, f.newBuilder())
	if err != nil {
		if !errors.Is(err, segment.ErrCorrupt) || f.allocator.blockCount != blockCount {
			t.Fatalf("error is %v after %d allocations, expected ErrCorrupt after none", err, f.allocator.blockCount-blockCount)
		}
		return err
	}
	stub.Subtree.Store(subtree)
	entries, err := nodetest.CheckTree(node.Root{Reference: stub.GetReference(), Kind: f.kind, ByteCount: uint64(stub.ByteCount)}, nil)
	if err != nil || !slices.EqualFunc(entries, f.entries, isSameEntry) {
		t.Fatalf("the leaf has %d entries (%v), expected the %d of the model", len(entries), err, len(f.entries))
	}
	if entries, err = f.decoder.DecodeEntries(stub, record, f.kind); err != nil || !slices.EqualFunc(entries, f.entries, isSameEntry) {
		t.Fatalf("DecodeEntries returned %d entries (%v), expected the %d of the model", len(entries), err, len(f.entries))
	}
	return nil
}

func (f *fixture) requireDecoding(t *testing.T) {
	t.Helper()
	if err := f.decode(t, f.newStub(f.delta), f.record); err != nil {
		t.Fatal(err)
	}
}

func changeOnePart(random *rand.Rand, value trie.Value) trie.Value {
	parts := make([][]byte, trie.MaxPartCount)
	value.AppendData(parts[:0])
	index := []int{0, 1, 2, 3, trie.MaxPartCount - 1}[random.IntN(5)]
	parts[index] = bytes.Repeat([]byte{byte(random.Uint32())}, []int{0, 0, 1, 32, 33, 130}[random.IntN(6)])
	return trie.NewValue(parts...)
}

// editRandomly inserts, deletes or updates about one in interval of the keys of universe, and keeps at least one entry.
func (f *fixture) editRandomly(random *rand.Rand, universe []trie.Leaf, interval int) {
	var edits []Edit
	var next []trie.Leaf
	ordinal := 0
	for _, candidate := range universe {
		isPresent := ordinal < len(f.entries) && bytes.Equal(f.entries[ordinal].Key, candidate.Key)
		switch isEdited := random.IntN(interval) == 0; {
		case isEdited && !isPresent:
			edits = append(edits, Edit{Type: Insertion, Ordinal: ordinal, Key: candidate.Key, Value: candidate.Value})
			next = append(next, candidate)
		case isEdited && random.IntN(2) == 0:
			edits = append(edits, Edit{Type: Deletion, Ordinal: ordinal})
		case isEdited:
			value := changeOnePart(random, f.entries[ordinal].Value)
			edits = append(edits, Edit{Type: Update, Ordinal: ordinal, Value: value, ChangedParts: FindChangedParts(f.entries[ordinal].Value, value)})
			next = append(next, trie.Leaf{Key: candidate.Key, Value: value})
		case isPresent:
			next = append(next, f.entries[ordinal])
		}
		if isPresent {
			ordinal++
		}
	}
	if len(next) > 0 {
		f.entries = next
		f.delta = ExtendDelta([]byte("prefix"), f.delta, edits)[len("prefix"):]
	}
}

// generateFixture returns a leaf with about half of the entries of universe.
func generateFixture(random *rand.Rand, maxCount int) (f *fixture, universe []trie.Leaf) {
	universe = nodetest.GenerateEntries(random, 1+random.IntN(maxCount))
	kept := universe[random.IntN(len(universe))]
	entries := slices.DeleteFunc(slices.Clone(universe), func(entry trie.Leaf) bool { return random.IntN(2) == 0 && !isSameEntry(entry, kept) })
	return newFixture(trie.Kind(random.IntN(3)), entries), universe
}

func TestRecordWithDeltaEqualsModel(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, universe := generateFixture(random, []int{4, 30, 150}[seed%3])
		header, err := ParseHeader(f.record)
		if label := f.newStub(nil).GetLabel(); err != nil || string(header.Tree) != "posts" || header.Label.Bits != label.Bits || !bytes.Equal(header.Label.Key, label.Key) {
			t.Fatalf("seed %d: header is %v (%v), expected posts and label %v", seed, header, err, label)
		}
		for range 12 {
			f.requireDecoding(t)
			label := f.newStub(nil).GetLabel()
			if bit := trie.FindCritBit(label.Key, header.Label.Key); CanKeepDelta(f.delta, len(f.entries)) && bit >= 0 && bit < min(label.Bits, header.Label.Bits) {
				t.Fatalf("seed %d: the stub's label %v does not overlap the record's %v", seed, label, header.Label)
			}
			f.editRandomly(random, universe, 1+random.IntN(12))
		}
	}
}

func TestLargestEntryIsDecoded(t *testing.T) {
	part := bytes.Repeat([]byte{7}, trie.MaxPartBytes)
	value := trie.NewValue(slices.Repeat([][]byte{part}, trie.MaxPartCount)...)
	f := newFixture(trie.Plain, []trie.Leaf{{Key: part[:trie.MaxKeyBytes], Value: value}})
	f.requireDecoding(t)

	small := newFixture(trie.Plain, []trie.Leaf{{Key: []byte{1}, Value: trie.NewValue(part[:100])}})
	small.decoder = f.decoder
	small.requireDecoding(t)
	if byteCount := cap(small.decoder.data) + cap(small.decoder.list); byteCount > 2*maxRetainedBytes {
		t.Fatalf("the decoder keeps %d bytes after a small leaf, expected at most %d", byteCount, 2*maxRetainedBytes)
	}
}

func TestRepeatedChangesDoNotGrowDelta(t *testing.T) {
	body := bytes.Repeat([]byte("body"), 100)
	var delta []byte
	for count := range 1000 {
		value := trie.NewValue(body, []byte{byte(count >> 8), byte(count)})
		delta = ExtendDelta(nil, delta, []Edit{{Type: Update, Ordinal: 3, Value: value, ChangedParts: 1 << 1}, {Type: Insertion, Ordinal: 9, Key: []byte("like")}})
		delta = ExtendDelta(nil, delta, []Edit{{Type: Update, Ordinal: 9, Value: value, ChangedParts: 3}})
		delta = ExtendDelta(nil, delta, []Edit{{Type: Deletion, Ordinal: 9}})
		if expected := []byte{3<<editTypeBitCount | byte(Update), 1 << 1, 2, byte(count >> 8), byte(count)}; !bytes.Equal(delta, expected) {
			t.Fatalf("delta %d is %x, expected %x", count, delta, expected)
		}
	}
}

func TestCanKeepDelta(t *testing.T) {
	insertion := Edit{Type: Insertion, Ordinal: 1, Key: []byte{9}}
	large := Edit{Type: Update, Value: trie.NewValue(make([]byte, MaxDeltaBytes)), ChangedParts: 1}
	for name, test := range map[string]struct {
		edits      []Edit
		entryCount int
		expected   bool
	}{
		"no edit":                    {nil, 1, true},
		"an entry of the record":     {[]Edit{insertion}, 2, true},
		"only insertions":            {[]Edit{{Type: Deletion}, insertion}, 1, false},
		"an update of the only part": {[]Edit{{Type: Update, Value: trie.NewValue(make([]byte, 99)), ChangedParts: 1}}, 1, true},
		"too long":                   {[]Edit{large}, 1000, false},
	} {
		if actual := CanKeepDelta(ExtendDelta(nil, nil, test.edits), test.entryCount); actual != test.expected {
			t.Errorf("%s: CanKeepDelta is %t, expected %t", name, actual, test.expected)
		}
	}
}

// Damage to the header or to a deleted entry changes no data, so decode accepts either result.
func TestDamageNeverGivesWrongData(t *testing.T) {
	errorCount, attemptCount := 0, 0
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 1))
		f, universe := generateFixture(random, 16)
		f.editRandomly(random, universe, 4)
		stub := f.newStub(f.delta)
		for _, damaged := range [][]byte{f.record, stub.GetDelta()} {
			for offset := range damaged {
				flip := byte(1) << random.IntN(8)
				damaged[offset] ^= flip
				if attemptCount++; f.decode(t, stub, f.record) != nil {
					errorCount++
				}
				damaged[offset] ^= flip
			}
		}
		for length := range f.record {
			if f.decode(t, stub, f.record[:length:length]) == nil {
				t.Fatalf("seed %d: %d of the record's %d bytes were accepted", seed, length, len(f.record))
			}
		}
		f.requireDecoding(t)
	}
	if errorCount < attemptCount/2 {
		t.Fatalf("%d of %d flips were refused, expected most", errorCount, attemptCount)
	}
}

func TestStubThatDiffersIsRefused(t *testing.T) {
	f := newFixture(trie.Summed, []trie.Leaf{{Key: []byte("key 1 of 2")}, {Key: []byte("key 2 of 2")}})
	for name, change := range map[string]func(*node.Stub){
		"hash":         func(stub *node.Stub) { stub.Hash[31]++ },
		"count":        func(stub *node.Stub) { stub.SetCount(3) },
		"sum":          func(stub *node.Stub) { stub.Sum++ },
		"byte count":   func(stub *node.Stub) { stub.ByteCount++ },
		"label":        func(stub *node.Stub) { stub.GetLabel().Key[0]++ },
		"label length": func(stub *node.Stub) { stub.Bit-- },
	} {
		stub := f.newStub(nil)
		if change(stub); f.decode(t, stub, f.record) == nil {
			t.Errorf("a stub with another %s was accepted", name)
		}
	}
}

func TestDecoderMemoryIsBounded(t *testing.T) {
	f := newFixture(trie.Plain, []trie.Leaf{{Key: []byte{1}}})
	stub := f.newStub(nil)
	// Each further entry of 6 bytes would take a whole key.
	expanding, key := []byte{plainFormat, 0, 0}, make([]byte, trie.MaxKeyBytes)
	for index := range 1 << 16 {
		previous := slices.Clone(key)
		key[len(key)-2] = byte(index >> 8)
		key[len(key)-1] = byte(index)
		expanding = append(appendKey(expanding, previous[:min(index, 1)*len(key)], key), 0)
	}
	for _, record := range [][]byte{expanding, {compressedFormat, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x07}} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := f.decode(t, stub, record)
		runtime.ReadMemStats(&after)
		if byteCount := after.TotalAlloc - before.TotalAlloc; err == nil || byteCount > 1<<20 {
			t.Errorf("error is %v after %d allocated bytes, expected ErrCorrupt after at most 1 MiB", err, byteCount)
		}
	}
}

func FuzzDecodeLeaf(fuzzer *testing.F) {
	generate := func(seed uint8) *fixture {
		random := rand.New(rand.NewPCG(uint64(seed), 2))
		f, universe := generateFixture(random, 12)
		f.editRandomly(random, universe, 3)
		return f
	}
	for seed := range uint8(16) {
		f := generate(seed)
		fuzzer.Add(seed, f.record, f.delta)
	}
	fuzzer.Fuzz(func(t *testing.T, seed uint8, record, delta []byte) {
		f := generate(seed)
		_, headerErr := ParseHeader(record)
		if err := f.decode(t, f.newStub(delta[:min(len(delta), 1<<15)]), record); err == nil && headerErr != nil {
			t.Fatalf("a record was accepted whose header has the error %v", headerErr)
		}
	})
}
