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
	// reserved is the argument of the last Reserve, and allocated has those of Allocate since.
	reserved, allocated []int
}

func (a *countingAllocator) Reserve(byteCounts []int) {
	a.reserved = slices.Clone(byteCounts)
	a.allocated = nil
}

func (a *countingAllocator) requireExactReservation(t *testing.T) {
	t.Helper()
	if !slices.Equal(a.allocated, a.reserved) {
		t.Fatalf("the blocks have %v bytes, expected the reserved %v", a.allocated, a.reserved)
	}
}

func (a *countingAllocator) Allocate(byteCount int) unsafe.Pointer {
	a.blockCount++
	a.allocated = append(a.allocated, byteCount)
	return a.HeapAllocator.Allocate(byteCount)
}

// fixture is a leaf with a record and a delta.
type fixture struct {
	kind          trie.Kind
	allowsSparse  bool
	entries       []trie.Leaf
	record, delta []byte
	allocator     countingAllocator
	decoder       Decoder
}

func newFixture(kind trie.Kind, entries []trie.Leaf) *fixture {
	f := &fixture{kind: kind, entries: entries, allowsSparse: true}
	f.record = new(Encoder).EncodeRecord(nil, "posts", f.newBuilder().BuildSubtree(entries))
	return f
}

func (f *fixture) newBuilder() *fragment.Builder {
	return &fragment.Builder{Allocator: &f.allocator, Kind: f.kind, Limit: node.GetDefaultLimits().Fragment, AllowsSparse: f.allowsSparse}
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

func getBlock(subtree node.Reference, byteCount int) []byte {
	return unsafe.Slice((*byte)(subtree.GetPointer()), byteCount)
}

func isSameSubtree(a, b node.Reference) bool {
	if a.GetType() != b.GetType() {
		return false
	}
	if a.GetType() == node.FragmentType {
		return bytes.Equal(getBlock(a, fragment.Get(a).GetAllocatedBytes()), getBlock(b, fragment.Get(b).GetAllocatedBytes()))
	}
	x, y := a.GetInner(), b.GetInner()
	return x.Header == y.Header && isSameSubtree(x.Children[0].Load(), y.Children[0].Load()) && isSameSubtree(x.Children[1].Load(), y.Children[1].Load())
}

// decodeEntries fails the test unless DecodeEntries gives f.entries or ErrCorrupt. A load must not panic, whatever it gives.
func (f *fixture) decodeEntries(t *testing.T, stub *node.Stub, record []byte) error {
	t.Helper()
	_, _ = f.decoder.DecodePath(stub, record, f.entries[0].Key, f.newBuilder())
	_, loadErr := f.decoder.DecodeLeaf(stub, record, f.newBuilder())
	entries, err := f.decoder.DecodeEntries(stub, record, f.kind)
	if err != nil && !errors.Is(err, segment.ErrCorrupt) || err == nil && (loadErr != nil || !slices.EqualFunc(entries, f.entries, isSameEntry)) {
		t.Fatalf("DecodeEntries returned %d entries (%v) and DecodeLeaf %v, expected the %d of the model or ErrCorrupt", len(entries), err, loadErr, len(f.entries))
	}
	return err
}

// decode fails the test unless record gives f.entries, or ErrCorrupt with nothing allocated.
func (f *fixture) decode(t *testing.T, stub *node.Stub, record []byte) error {
	t.Helper()
	_, _ = f.decodePath(t, stub, record, f.entries[len(f.entries)/2].Key)
	blockCount := f.allocator.blockCount
	subtree, err := f.decoder.DecodeLeaf(stub, record, f.newBuilder())
	if err != nil {
		if !errors.Is(err, segment.ErrCorrupt) || f.allocator.blockCount != blockCount {
			t.Fatalf("error is %v after %d allocations, expected ErrCorrupt after none", err, f.allocator.blockCount-blockCount)
		}
		return err
	}
	f.allocator.requireExactReservation(t)
	stub.Subtree.Store(subtree)
	if !isSameSubtree(subtree, f.newBuilder().BuildSubtree(f.entries)) {
		t.Fatal("the blocks of the leaf differ from those that a builder makes of the model")
	}
	entries, err := nodetest.CheckTree(node.Root{Reference: stub.GetReference(), Kind: f.kind, ByteCount: uint64(stub.ByteCount)}, nil)
	if err != nil || !slices.EqualFunc(entries, f.entries, isSameEntry) {
		t.Fatalf("the leaf has %d entries (%v), expected the %d of the model", len(entries), err, len(f.entries))
	}
	if entries, err = f.decoder.DecodeEntries(stub, record, f.kind); err != nil || !slices.EqualFunc(entries, f.entries, isSameEntry) {
		t.Fatalf("DecodeEntries returned %d entries (%v), expected the %d of the model", len(entries), err, len(f.entries))
	}
	return nil
}

// decodePath fails the test unless record gives no pruned leaf, a valid one that covers key, or ErrCorrupt with nothing allocated.
func (f *fixture) decodePath(t *testing.T, stub *node.Stub, record, key []byte) (hasPath bool, err error) {
	t.Helper()
	blockCount := f.allocator.blockCount
	pruned, err := f.decoder.DecodePath(stub, record, key, f.newBuilder())
	if pruned == 0 {
		if err != nil && !errors.Is(err, segment.ErrCorrupt) || f.allocator.blockCount != blockCount {
			t.Fatalf("error is %v after %d allocations, expected nil or ErrCorrupt after none", err, f.allocator.blockCount-blockCount)
		}
		return false, err
	}
	f.allocator.requireExactReservation(t)
	checked := f.newStub(nil)
	checked.SetLocation(1)
	checked.Subtree.Store(f.newBuilder().BuildSubtree(f.entries))
	checked.Pruned.Store(pruned)
	if _, err := nodetest.CheckTree(node.Root{Reference: checked.GetReference(), Kind: f.kind, ByteCount: uint64(checked.ByteCount)}, nil); err != nil {
		t.Fatal(err)
	}
	if _, isCovered := fragment.Get(pruned).FindEntry(key); !isCovered {
		t.Fatalf("the pruned leaf does not cover key %x", key)
	}
	return true, nil
}

func TestPathEqualsModel(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 5))
		f, universe := generateFixture(random, []int{4, 30, 150}[seed%3])
		for range 12 {
			key := universe[random.IntN(len(universe))].Key
			if random.IntN(4) == 0 {
				key = key[:random.IntN(len(key))]
			}
			stub := f.newStub(f.delta)
			expected := len(f.entries) > 1 && stub.ByteCount <= fragment.MaxDataBytes
			if hasPath, err := f.decodePath(t, stub, f.record, key); err != nil || hasPath != expected {
				t.Fatalf("seed %d: the record gave a path: %t (%v), expected %t", seed, hasPath, err, expected)
			}
			f.editRandomly(random, universe, 1+random.IntN(12))
		}
	}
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
		header, err := parseHeader(f.record)
		if label := f.newStub(nil).GetLabel(); err != nil || string(header.Tree) != "posts" || header.Label.Bits != label.Bits || !bytes.Equal(header.Label.Key, label.Key) {
			t.Fatalf("seed %d: header is %v (%v), expected posts and label %v", seed, header, err, label)
		}
		for range 12 {
			f.allowsSparse = random.IntN(4) > 0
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
	if byteCount := cap(small.decoder.merger.tree.Data) + cap(small.decoder.list); byteCount > 2*maxRetainedBytes {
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

// Damage to the header or to a deleted entry changes no data, so either result is accepted. A load leaves damage to a
// record to the checksum of its frame, so this gives DecodeLeaf only damaged deltas, and DecodeEntries both.
func TestDamageNeverGivesWrongData(t *testing.T) {
	errorCount, attemptCount := 0, 0
	for seed := range uint64(48) {
		random := rand.New(rand.NewPCG(seed, 1))
		f, universe := generateFixture(random, []int{16, 40}[seed%2])
		f.editRandomly(random, universe, []int{4, 12}[seed%2])
		stub := f.newStub(f.delta)
		flipEachByte := func(damaged []byte, decode func(*testing.T, *node.Stub, []byte) error) {
			for offset := range damaged {
				flip := byte(1) << random.IntN(8)
				damaged[offset] ^= flip
				if attemptCount++; decode(t, stub, f.record) != nil {
					errorCount++
				}
				damaged[offset] ^= flip
			}
		}
		flipEachByte(f.record, f.decodeEntries)
		flipEachByte(stub.GetDelta(), f.decode)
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

// Each other version of a leaf is a record with a valid checksum, as a write to a wrong location leaves it.
func TestRecordOfAnotherVersionNeverGivesWrongData(t *testing.T) {
	errorCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 3))
		f, universe := generateFixture(random, 100)
		// The other version keeps the count and the bytes, so that only a hash differs.
		index := random.IntN(len(f.entries))
		parts := f.entries[index].Value.AppendData(nil)
		if len(parts) == 0 {
			continue
		}
		parts[len(parts)-1] = bytes.Repeat([]byte{3}, len(parts[len(parts)-1]))
		otherEntries := slices.Clone(f.entries)
		otherEntries[index].Value = trie.NewValue(parts...)
		f.editRandomly(random, universe, 30)
		if f.decode(t, f.newStub(f.delta), newFixture(f.kind, otherEntries).record) != nil {
			errorCount++
		}
	}
	if errorCount < 100 {
		t.Fatalf("%d records were refused, expected at least 100", errorCount)
	}
}

// A load that hashed an unchanged group, or a long part, would refuse these records.
func TestLoadUsesStoredHashes(t *testing.T) {
	random := rand.New(rand.NewPCG(0, 4))
	for _, partBytes := range []int{16, minHashedPartBytes} {
		entries := make([]trie.Leaf, 64)
		for index := range entries {
			part := make([]byte, partBytes)
			for offset := range part {
				part[offset] = byte(random.Uint32())
			}
			entries[index] = trie.Leaf{Key: []byte{byte(2 * index)}, Value: trie.NewValue(part)}
		}
		f := newFixture(trie.Counted, entries)
		f.entries = slices.Insert(slices.Clone(entries), 1, trie.Leaf{Key: []byte{1}})
		stub := f.newStub(ExtendDelta(nil, nil, []Edit{{Type: Insertion, Ordinal: 1, Key: []byte{1}}}))
		f.record[bytes.Index(f.record, entries[40].Value.GetPart(0).Data[4:12])]++
		if _, err := f.decoder.DecodeLeaf(stub, f.record, f.newBuilder()); err != nil {
			t.Errorf("parts of %d bytes: DecodeLeaf returned %v, expected it to use the stored hash", partBytes, err)
		}
		if f.decodeEntries(t, stub, f.record) == nil {
			t.Errorf("parts of %d bytes: DecodeEntries accepted a changed part", partBytes)
		}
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
	// Each further entry of a few bytes would take a whole key.
	expanding, key := []byte{plainFormat, 0, 0, 0}, make([]byte, trie.MaxKeyBytes)
	var lengths entryLengths
	for index := range 1 << 16 {
		previous := slices.Clone(key)
		key[len(key)-2] = byte(index >> 8)
		key[len(key)-1] = byte(index)
		expanding = appendRecordEntry(expanding, previous[:min(index, 1)*len(key)], trie.Leaf{Key: key}, &lengths)
	}
	for _, record := range [][]byte{expanding, {compressedFormat, 0, 0, 0, 0xff, 0xff, 0xff, 0xff, 0x07}} {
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
		_, headerErr := parseHeader(record)
		if err := f.decodeEntries(t, f.newStub(delta[:min(len(delta), 1<<15)]), record); err == nil && headerErr != nil {
			t.Fatalf("a record was accepted whose header has the error %v", headerErr)
		}
	})
}

func parseHeader(record []byte) (Header, error) {
	header, _, err := splitRecord(record)
	return header, wrapCorruption(err)
}
