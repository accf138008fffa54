package trie

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// ProofVersion is the first byte of a proof.
const ProofVersion = 1

// NodeType is the form in which a proof holds a node. A node's parent states it.
type NodeType uint8

// The node types. emptyNode occurs only as the root of the directory of an empty state.
const (
	PrunedNode NodeType = iota
	InnerNode
	LeafNode
	emptyNode
)

// nodeTypeCount is the radix of a child's type in an inner node's header.
const nodeTypeCount = 3

// hashOnlyPartHeader introduces a part that is sent as its hash. An even header is twice the length
// of the bytes that follow, and the header 2i+3 repeats the long part with index i.
const hashOnlyPartHeader = 1

// Writer encodes a proof, node by node in preorder. Directory.AppendProof starts a proof and lends
// the writer to a callback for each tree. The zero Writer is ready for use, and can be reused.
//
// In each method, knownBits is the length of the node's label: 0 for a root, and otherwise its
// parent's crit bit plus 1.
type Writer struct {
	buffer []byte
	// longParts lists the parts longer than MaxInlinePartBytes that the proof holds so far.
	longParts []writtenPart
	// slots is an open-addressing table of indexes into longParts, plus 1, keyed by part hash.
	// Its length is a power of 2 and more than twice len(longParts).
	slots []uint32
}

type writtenPart struct {
	hash     Hash
	revealed bool
}

const initialSlotCount = 1024

func (w *Writer) reset(destination []byte) {
	w.buffer, w.longParts = destination, w.longParts[:0]
	w.buffer = append(w.buffer, ProofVersion)
	w.resizeSlots(initialSlotCount)
}

// Len returns the length of the output so far, which lets a caller enforce a size limit.
func (w *Writer) Len() int { return len(w.buffer) }

// AppendRootType starts a tree. Its root node follows.
func (w *Writer) AppendRootType(root NodeType) { w.buffer = append(w.buffer, byte(root)) }

// AppendInner appends the inner node that splits at bit. key is any key below it, and may have
// further bytes. Its left and right child follow.
func (w *Writer) AppendInner(knownBits, bit int, key []byte, left, right NodeType) {
	const wordBytes = 8
	skippedBits, start, length := bit-knownBits, knownBits>>3, len(w.buffer)
	header, prefixBits := (skippedBits*nodeTypeCount+int(left))*nodeTypeCount+int(right), bit-8*start
	if header < 0x80 && start+wordBytes <= len(key) && length+1+wordBytes <= cap(w.buffer) {
		// The usual case has no branch that depends on the node.
		output := w.buffer[length : length+1+wordBytes]
		output[0] = byte(header)
		binary.BigEndian.PutUint64(output[1:], binary.BigEndian.Uint64(key[start:])&^(math.MaxUint64>>(prefixBits&63)))
		w.buffer = w.buffer[:length+1+(prefixBits+7)>>3&(-skippedBits>>(bits.UintSize-1))]
		return
	}
	if w.buffer = binary.AppendUvarint(w.buffer, uint64(header)); skippedBits > 0 {
		w.buffer = Label{key[start:], prefixBits}.AppendMinimum(w.buffer)
	}
}

// AppendHash is AppendPruned for a Plain tree.
func (w *Writer) AppendHash(hash *Hash) {
	length := len(w.buffer)
	if length+HashBytes > cap(w.buffer) {
		w.buffer = append(w.buffer, hash[:]...)
		return
	}
	w.buffer = w.buffer[:length+HashBytes]
	value := *hash // A copy through a local variable needs no call of memmove.
	*(*Hash)(w.buffer[length:]) = value
}

// AppendPruned appends a node that the proof does not open.
func (w *Writer) AppendPruned(kind Kind, digest *Digest) {
	w.AppendHash(&digest.Hash)
	if kind >= Counted {
		w.buffer = binary.AppendUvarint(w.buffer, digest.Count)
	}
	if kind == Summed {
		w.buffer = binary.AppendVarint(w.buffer, digest.Sum)
	}
}

// IsSmallLeaf reports whether a leaf is shorter than its hash when opened. A value with a long part
// never is, because it holds that part's hash.
func IsSmallLeaf(knownBits int, key []byte, value Value) bool {
	return IsSmallLeafLength(knownBits, len(key)+len(value))
}

// IsSmallLeafLength is IsSmallLeaf for a leaf whose key and value have leafBytes bytes in total.
func IsSmallLeafLength(knownBits, leafBytes int) bool { return 2+leafBytes-knownBits>>3 < HashBytes }

// AppendLeaf appends a leaf. It withholds the long parts that are not in revealed.
func (w *Writer) AppendLeaf(knownBits int, key []byte, value Value, revealed PartMask) {
	w.appendKeySuffix(knownBits, key)
	countOffset, partCount := len(w.buffer), byte(0)
	w.buffer = append(w.buffer, 0)
	for ; len(value) > 0; partCount++ {
		var part Part
		if part, value = value.Cut(); part.Hash == nil {
			w.buffer = append(append(w.buffer, byte(2*len(part.Data))), part.Data...)
		} else {
			w.appendLongPart(part, revealed>>partCount&1 != 0)
		}
	}
	w.buffer[countOffset] = partCount
}

func (w *Writer) appendKeySuffix(knownBits int, key []byte) {
	suffix := key[knownBits>>3:]
	w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(suffix))), suffix...)
}

func (w *Writer) appendLongPart(part Part, reveal bool) {
	slot := w.findSlot(part.Hash)
	if *slot != 0 && (!reveal || w.longParts[*slot-1].revealed) {
		w.buffer = binary.AppendUvarint(w.buffer, 2*uint64(*slot)+1)
		return
	}
	if reveal {
		w.buffer = append(binary.AppendUvarint(w.buffer, 2*uint64(len(part.Data))), part.Data...)
	} else {
		w.buffer = append(append(w.buffer, hashOnlyPartHeader), part.Hash[:]...)
	}
	w.longParts = append(w.longParts, writtenPart{*part.Hash, reveal})
	*slot = uint32(len(w.longParts))
	if 2*len(w.longParts) >= len(w.slots) {
		w.resizeSlots(4 * len(w.slots))
	}
}

// findSlot returns the slot of the latest part with this hash, or the free slot where it belongs.
func (w *Writer) findSlot(hash *Hash) *uint32 {
	for index := binary.LittleEndian.Uint32(hash[:]); ; index++ {
		slot := &w.slots[index&uint32(len(w.slots)-1)]
		if *slot == 0 || w.longParts[*slot-1].hash == *hash {
			return slot
		}
	}
}

func (w *Writer) resizeSlots(slotCount int) {
	w.slots = slices.Grow(w.slots[:0], slotCount)[:slotCount]
	clear(w.slots)
	for index := range w.longParts {
		*w.findSlot(&w.longParts[index].hash) = uint32(index + 1)
	}
}
