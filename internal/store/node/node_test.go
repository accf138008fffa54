package node

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"unsafe"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

func TestInnerNodeIsOneCacheLine(t *testing.T) {
	if InnerBytes != 64 {
		t.Errorf("InnerBytes is %d, expected 64", InnerBytes)
	}
}

// A descent in lockstep takes both steps with the same instructions.
func TestSubtreeOfAStubLiesAtTheFirstChildOfAnInnerNode(t *testing.T) {
	if actual, expected := unsafe.Offsetof(Stub{}.Subtree), unsafe.Offsetof(Inner{}.Children); actual != expected {
		t.Errorf("Stub.Subtree has offset %d, expected %d", actual, expected)
	}
}

func TestStubKeepsItsContent(t *testing.T) {
	var allocator HeapAllocator
	defer runtime.KeepAlive(&allocator)
	content := StubContent{
		Digest: trie.Digest{Hash: trie.Hash{1}, Aggregate: trie.Aggregate{Count: 1<<48 - 1, Sum: -5}},
		Label:  trie.Label{Key: []byte{0xff, 0xff, 0xff}, Bits: 11}, Location: 1 << 40, Delta: []byte("delta"),
	}
	stub := NewStub(&allocator, &content).GetReference().GetStub()
	if label := stub.GetLabel(); label.Bits != 11 || !bytes.Equal(label.Key, []byte{0xff, 0xe0}) {
		t.Errorf("label is %+v, expected 11 bits that are padded with zeros", label)
	}
	if stub.GetDigest() != content.Digest || stub.GetLocation() != content.Location || !bytes.Equal(stub.GetDelta(), content.Delta) {
		t.Errorf("stub has digest %+v, location %d and delta %q, expected those of %+v", stub.GetDigest(), stub.GetLocation(), stub.GetDelta(), content)
	}
}

// recordingAllocator returns blocks that are filled with a marker, and records their sizes.
type recordingAllocator struct {
	HeapAllocator
	byteCounts []int
}

func (a *recordingAllocator) Allocate(byteCount int) unsafe.Pointer {
	a.byteCounts = append(a.byteCounts, byteCount)
	block := a.HeapAllocator.Allocate(byteCount)
	copy(unsafe.Slice((*byte)(block), byteCount), bytes.Repeat([]byte{0xdb}, byteCount))
	return block
}

func TestDeltaOfAnyLengthKeepsTheSizeOfAStub(t *testing.T) {
	key := bytes.Repeat([]byte{0x55}, 64)
	for labelBytes := range key {
		for deltaBytes := range 200 {
			var allocator recordingAllocator
			content := StubContent{Label: trie.Label{Key: key, Bits: 8 * labelBytes}, Delta: bytes.Repeat([]byte{0xaa}, deltaBytes)}
			stub := NewStub(&allocator, &content)
			if !bytes.Equal(stub.GetLabel().Key, key[:labelBytes]) || !bytes.Equal(stub.GetDelta(), content.Delta) {
				t.Fatalf("stub has label %x and delta %x, expected %d and %d bytes of its content", stub.GetLabel().Key, stub.GetDelta(), labelBytes, deltaBytes)
			}
			reported := []int{stub.GetAllocatedBytes()}
			if block := stub.GetDeltaBlock(); block != nil {
				reported = append(reported, len(block))
			}
			if maxBytes := max(usualStubBytes, stubFixedBytes+labelBytes+addressBytes); !slices.Equal(reported, allocator.byteCounts) || reported[0] > maxBytes {
				t.Fatalf("a label of %d bytes and a delta of %d report blocks of %v bytes, expected the allocated %v, the first of at most %d",
					labelBytes, deltaBytes, reported, allocator.byteCounts, maxBytes)
			}
			runtime.KeepAlive(&allocator)
		}
	}
}
