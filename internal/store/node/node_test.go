package node

import (
	"bytes"
	"runtime"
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
