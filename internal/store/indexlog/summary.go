package indexlog

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/node"
)

// summary is what a later checkpoint must know of a saved partition, so that it can refer to the unchanged stubs without visiting them.
// It takes about 14 bytes a stub, and is immutable.
type summary struct {
	// stubFingerprints and stubs have an element for each stub, in key order.
	stubFingerprints []uint64
	stubs            []savedStub
	// nodeFingerprints and nodes have one for each inner node above at least minNodeStubCount stubs, in postorder.
	nodeFingerprints []uint64
	nodes            []savedNode
}

// minNodeStubCount trades the memory of a summary against the unchanged stubs that are visited beside each changed one.
const minNodeStubCount = 16

// savedStub has the 20-bit number of the segment with the leaf's record, and below that the stub's origin: its ordinal in the first record
// of the chain, or noOrigin if a later record has it.
type savedStub uint32

const (
	originBitCount = 12
	// noOrigin also bounds Differ.MaxStubCount.
	noOrigin = 1<<originBitCount - 1
)

func newSavedStub(segmentNumber uint32, origin int) savedStub {
	return savedStub(segmentNumber)<<originBitCount | savedStub(origin)
}

func (s savedStub) getSegment() uint32 { return uint32(s >> originBitCount) }
func (s savedStub) getOrigin() int     { return int(s & noOrigin) }
func (s savedStub) lacksOrigin() bool  { return s.getOrigin() == noOrigin }

// savedNode is above the stubs from start to end, exclusive, whose leaves have byteCount bytes of keys and values.
type savedNode struct {
	start, end int32
	byteCount  uint64
}

// fingerprintFactors is secret, so that no client can give two subtrees the same fingerprint.
var fingerprintFactors = [4]uint64{rand.Uint64() | 1, rand.Uint64() | 1, rand.Uint64() | 1, rand.Uint64() | 1}

// computeFingerprint is a multilinear hash, which suffices for words that SHA-256 has made uniform. It omits a stub's location and
// delta: any record and delta that lead to the same hash will do.
func computeFingerprint(header *node.Header) uint64 {
	hash, factors := &header.Hash, &fingerprintFactors
	return factors[0]*binary.LittleEndian.Uint64(hash[0:]) + factors[1]*binary.LittleEndian.Uint64(hash[8:]) +
		factors[2]*binary.LittleEndian.Uint64(hash[16:]) + factors[3]*binary.LittleEndian.Uint64(hash[24:])
}

// nodeTable finds the nodes of a summary by their fingerprints, with linear probing.
type nodeTable struct {
	fingerprints []uint64
	// slots has an index into fingerprints plus 1, or 0. Its length is a power of two.
	slots []uint16
}

func (t *nodeTable) reset(fingerprints []uint64) {
	t.fingerprints = fingerprints
	t.slots = append(t.slots[:0], make([]uint16, 4<<bits.Len(uint(len(fingerprints))))...)
	for index, fingerprint := range fingerprints {
		*t.findSlot(fingerprint) = uint16(index + 1)
	}
}

func (t *nodeTable) findSlot(fingerprint uint64) *uint16 {
	for position := fingerprint; ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; *slot == 0 || t.fingerprints[*slot-1] == fingerprint {
			return slot
		}
	}
}

// findIndex returns the index of fingerprint, or -1.
func (t *nodeTable) findIndex(fingerprint uint64) int { return int(*t.findSlot(fingerprint)) - 1 }

func (s *summary) reset() {
	*s = summary{s.stubFingerprints[:0], s.stubs[:0], s.nodeFingerprints[:0], s.nodes[:0]}
}

func (s *summary) clone() summary {
	return summary{slices.Clone(s.stubFingerprints), slices.Clone(s.stubs), slices.Clone(s.nodeFingerprints), slices.Clone(s.nodes)}
}

func (s *summary) addStub(fingerprint uint64, stub savedStub) {
	s.stubFingerprints = append(s.stubFingerprints, fingerprint)
	s.stubs = append(s.stubs, stub)
}

// addNode adds inner, which is above the stubs from start on, unless those are few.
func (s *summary) addNode(inner *node.Inner, start int, byteCount uint64) {
	if len(s.stubs)-start >= minNodeStubCount {
		s.nodeFingerprints = append(s.nodeFingerprints, computeFingerprint(&inner.Header))
		s.nodes = append(s.nodes, savedNode{int32(start), int32(len(s.stubs)), byteCount})
	}
}

// copySubtree adds the node of source at nodeIndex, with all that is below it.
func (s *summary) copySubtree(source *summary, nodeIndex int) {
	root, firstIndex := source.nodes[nodeIndex], nodeIndex
	for firstIndex > 0 && source.nodes[firstIndex-1].start >= root.start {
		firstIndex--
	}
	shift := int32(len(s.stubs)) - root.start
	for _, copied := range source.nodes[firstIndex : nodeIndex+1] {
		s.nodes = append(s.nodes, savedNode{copied.start + shift, copied.end + shift, copied.byteCount})
	}
	s.nodeFingerprints = append(s.nodeFingerprints, source.nodeFingerprints[firstIndex:nodeIndex+1]...)
	s.stubFingerprints = append(s.stubFingerprints, source.stubFingerprints[root.start:root.end]...)
	s.stubs = append(s.stubs, source.stubs[root.start:root.end]...)
}

// Summarize prepares a decoded partition for later checkpoints. subtree is the result of BuildPartition for leaves.
func (p *Partition) Summarize(subtree node.Reference, leaves []Leaf) {
	var built summary
	built.stubFingerprints = make([]uint64, 0, len(leaves))
	built.stubs = make([]savedStub, 0, len(leaves))
	var visit func(subtree node.Reference) (byteCount uint64)
	visit = func(subtree node.Reference) (byteCount uint64) {
		start := len(built.stubs)
		if subtree.GetType() == node.StubType {
			leaf := &leaves[start]
			built.addStub(computeFingerprint(subtree.GetHeader()), newSavedStub(leaf.Location.GetSegment(), leaf.origin))
			return leaf.ByteCount
		}
		inner := subtree.GetInner()
		byteCount = visit(inner.Children[0].Load()) + visit(inner.Children[1].Load())
		built.addNode(inner, start, byteCount)
		return byteCount
	}
	visit(subtree)
	p.summary = built
	for _, location := range p.Records[1:] {
		p.changeBytes += location.GetLength()
	}
}
