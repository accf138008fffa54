package delta

import "github.com/proofjoin/proofjoin/internal/verify/trie"

// span delimits bytes of a proof.
type span struct{ start, end int32 }

// scanner lists the nodes and long parts of a proof that a trie.Proof has verified. It checks nothing.
type scanner struct {
	data   []byte
	offset int
	// starts is what a trie.Writer would have logged for a skeleton. postorder holds the indexes into it in that order.
	starts    []trie.NodeStart
	postorder []int32
	// removedBytes is how much shorter the skeleton is than data, up to offset. visitPart updates it.
	removedBytes int
	// visitPart is called for each long part, with the span of its header and content.
	// isFirstOfSeveral gives its position in its leaf. packedKey is the key of that leaf if the part is a packed body.
	visitPart func(encoding span, header int, isFirstOfSeveral bool, packedKey []byte)
	// path starts with the label of the current node of a tree.
	path [trie.MaxKeyBytes]byte
}

// directoryKind stands for the directory where a tree has its kind.
const directoryKind = trie.Summed + 1

func (s *scanner) scanProof(data []byte) {
	s.data, s.starts, s.postorder, s.removedBytes = data, s.starts[:0], s.postorder[:0], 0
	const rootOffset = 2
	if s.offset = rootOffset; len(s.data) > rootOffset {
		s.scanNode(trie.NodeType(s.data[1]), directoryKind, 0)
	}
}

func (s *scanner) readUvarint() (value int) {
	for shift := 0; ; shift += 7 {
		next := s.data[s.offset]
		if s.offset++; next < 0x80 {
			return value | int(next)<<shift
		}
		value |= int(next&0x7f) << shift
	}
}

func (s *scanner) scanNode(nodeType trie.NodeType, kind trie.Kind, knownBits int) {
	index := len(s.starts)
	s.starts = append(s.starts, trie.NewNodeStart(s.offset-s.removedBytes, trie.NodeForm(nodeType)))
	switch {
	case nodeType == trie.PrunedNode:
		s.offset += trie.HashBytes
		for range kind % directoryKind {
			s.readUvarint()
		}
	case nodeType == trie.InnerNode:
		header := uint(s.readUvarint())
		bit := knownBits + int(header/9)
		if bit > knownBits {
			s.extendPath(knownBits, (bit+7)>>3-knownBits>>3)
		}
		branchBit := byte(0x80 >> (bit & 7))
		s.path[bit>>3] &^= branchBit
		s.scanNode(trie.NodeType(header/3%3), kind, bit+1)
		s.path[bit>>3] |= branchBit
		s.scanNode(trie.NodeType(header%3), kind, bit+1)
	case kind == directoryKind:
		s.starts[index] = trie.NewNodeStart(s.offset-s.removedBytes, trie.DirectoryLeafForm)
		keyBytes := s.readUvarint()
		s.offset += keyBytes + 2
		s.scanNode(trie.NodeType(s.data[s.offset-1]), trie.Kind(s.data[s.offset-2]), 0)
	default:
		s.scanLeaf(knownBits)
	}
	s.postorder = append(s.postorder, int32(index))
}

// extendPath reads byteCount bytes of the path, from the first one that is not wholly known, and returns the path up to them.
func (s *scanner) extendPath(knownBits, byteCount int) []byte {
	s.offset += copy(s.path[knownBits>>3:], s.data[s.offset:s.offset+byteCount])
	return s.path[:knownBits>>3+byteCount]
}

func (s *scanner) scanLeaf(knownBits int) {
	packedKey, partCount := s.extendPath(knownBits, s.readUvarint()), s.readUvarint()
	if partCount < trie.PackedBodyFlag {
		packedKey = nil
	}
	partCount %= trie.PackedBodyFlag
	for index := range partCount {
		start := s.offset
		header := s.readUvarint()
		if header&1 == 0 {
			s.offset += header / 2
		} else if header == withheldHeader {
			s.offset += trie.HashBytes
		}
		if header&1 != 0 || header > 2*trie.MaxInlinePartBytes {
			s.visitPart(span{int32(start), int32(s.offset)}, header, index == 0 && partCount > 1, packedKey)
		}
		packedKey = nil
	}
}

// The part header withheldHeader precedes a hash, and firstIndexHeader+2*i refers to long part i.
const (
	withheldHeader   = 1
	firstIndexHeader = 3
)
