package delta

import (
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// span delimits bytes of a proof.
type span struct{ start, end int32 }

// scannedNode is a node with its whole subtree.
type scannedNode struct {
	span
	fingerprint uint64
	isPruned    bool
}

// scanner lists the nodes and long parts of a proof, which a trie.Writer has written or a trie.Proof
// has verified. It checks nothing.
type scanner struct {
	data   []byte
	offset int
	// visitNode, unless nil, is called for each node after its children.
	visitNode func(scannedNode)
	// visitPart, unless nil, is called for each long part, with the span of its header and content.
	// isFirstOfSeveral gives its position in its leaf.
	visitPart func(encoding span, header int, isFirstOfSeveral bool)
}

// directoryKind stands for the directory where a tree has its kind.
const directoryKind = trie.Summed + 1

func (s *scanner) scanProof(data []byte) {
	const rootOffset = 2
	if s.data, s.offset = data, rootOffset; len(data) > rootOffset {
		s.scanNode(trie.NodeType(data[1]), directoryKind, 0)
	}
	s.data = nil
}

func (s *scanner) readUvarint() int {
	if first := s.data[s.offset]; first < 0x80 {
		s.offset++
		return int(first)
	}
	value, length := binary.Uvarint(s.data[s.offset:])
	s.offset += length
	return int(value)
}

// scanNode returns the node's state, of which its fingerprint is the high bits.
func (s *scanner) scanNode(nodeType trie.NodeType, kind trie.Kind, knownBits int) (state uint64) {
	start := s.offset
	switch {
	case nodeType == trie.PrunedNode:
		if s.offset += trie.HashBytes; kind != directoryKind {
			for range kind {
				s.readUvarint()
			}
		}
		state = mix(uint64(s.offset-start), binary.LittleEndian.Uint64(s.data[start:]))
	case nodeType == trie.InnerNode:
		header := uint(s.readUvarint())
		bit := knownBits + int(header/9)
		if bit > knownBits {
			s.offset += (bit+7)>>3 - knownBits>>3
		}
		state = mixBytes(uint64(nodeType), s.data[start:s.offset])
		state = mix(state, s.scanNode(trie.NodeType(header/3%3), kind, bit+1))
		state = mix(state, s.scanNode(trie.NodeType(header%3), kind, bit+1))
	case kind == directoryKind:
		keyBytes := s.readUvarint()
		s.offset += keyBytes + 2
		state = mixBytes(uint64(nodeType), s.data[start:s.offset])
		state = mix(state, s.scanNode(trie.NodeType(s.data[s.offset-1]), trie.Kind(s.data[s.offset-2]), 0))
	default:
		// A skeleton has only indexes of long parts, so a leaf that carries one matches nothing.
		if s.scanLeaf() {
			state = 0
		} else {
			state = mixBytes(uint64(nodeType), s.data[start:s.offset])
		}
	}
	if s.visitNode != nil {
		s.visitNode(scannedNode{span{int32(start), int32(s.offset)}, state >> droppedBits, nodeType == trie.PrunedNode})
	}
	return state
}

// scanLeaf reports whether the leaf holds the bytes or the hash of a long part.
func (s *scanner) scanLeaf() (hasLongPart bool) {
	keyBytes := s.readUvarint()
	s.offset += keyBytes
	partCount := s.readUvarint()
	for index := range partCount {
		start := s.offset
		header := s.readUvarint()
		switch {
		case header&1 == 0:
			if s.offset += header / 2; header <= 2*trie.MaxInlinePartBytes {
				continue
			}
			hasLongPart = true
		case header == withheldHeader:
			s.offset, hasLongPart = s.offset+trie.HashBytes, true
		}
		if s.visitPart != nil {
			s.visitPart(span{int32(start), int32(s.offset)}, header, index == 0 && partCount > 1)
		}
	}
	return hasLongPart
}

// The part header withheldHeader precedes a hash, and firstIndexHeader+2*i refers to long part i.
const (
	withheldHeader   = 1
	firstIndexHeader = 3
)
