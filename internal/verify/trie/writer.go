package trie

import (
	"encoding/binary"
	"fmt"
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
	// HeldParts, unless nil, starts the list of long parts.
	HeldParts HeldParts
	// PacksBodies lets a leaf omit the fields of part 0 that its key has.
	PacksBodies bool
	head        packedHead
	heldCount   uint32
	nodeLog     *[]NodeStart

	buffer []byte
	// longParts lists the parts longer than MaxInlinePartBytes that the proof holds so far.
	longParts []writtenPart
	// slots is an open-addressing table of indexes into longParts, plus 1, keyed by part hash.
	// Its length is a power of 2 and at least slotsPerPart times len(longParts).
	slots []uint32
	// terminalCount, keyBytes and partCount are what the verifier compares with its limits.
	terminalCount, keyBytes, partCount int
}

type writtenPart struct {
	hash     Hash
	revealed bool
}

// Each collision costs a mispredicted branch, which is as much as clearing 200 slots.
const (
	initialSlotCount = 2048
	slotsPerPart     = 4
)

func (w *Writer) reset(destination []byte) {
	w.buffer, w.longParts = destination, w.longParts[:0]
	w.buffer = append(w.buffer, ProofVersion)
	w.terminalCount, w.keyBytes, w.partCount, w.heldCount = 0, 0, 0, 0
	if w.nodeLog = nil; w.HeldParts != nil {
		w.heldCount, w.nodeLog = uint32(w.HeldParts.CountParts()), w.HeldParts.GetNodeLog()
	}
	w.resizeSlots(initialSlotCount)
}

// logNode records that a node starts at offset.
func (w *Writer) logNode(offset int, form NodeForm) {
	if w.nodeLog != nil {
		*w.nodeLog = append(*w.nodeLog, NewNodeStart(offset, form))
	}
}

// checkLimits fails if a verifier would refuse the output for its size.
func (w *Writer) checkLimits() error {
	if w.terminalCount > MaxProofTerminals || w.keyBytes > MaxProofKeyBytes || w.partCount > MaxProofParts {
		return fmt.Errorf("%w: it has %d terminals, %d key bytes and %d parts, expected at most %d, %d and %d", ErrProofTooLarge,
			w.terminalCount, w.keyBytes, w.partCount, MaxProofTerminals, MaxProofKeyBytes, MaxProofParts)
	}
	return nil
}

// Len returns the length of the output so far, which lets a caller enforce a size limit.
func (w *Writer) Len() int { return len(w.buffer) }

// CountLongParts returns the number of long parts that the output so far has added to the verifier's list.
func (w *Writer) CountLongParts() int { return len(w.longParts) }

// AppendRootType starts a tree. Its root node follows.
func (w *Writer) AppendRootType(root NodeType) {
	w.buffer = append(w.buffer, byte(root))
	w.terminalCount++
}

// AppendInner appends the inner node that splits at bit. key is any key below it, and may have
// further bytes. Its left and right child follow.
func (w *Writer) AppendInner(knownBits, bit int, key []byte, left, right NodeType) {
	const wordBytes = 8
	w.logNode(len(w.buffer), NodeForm(InnerNode))
	// Only for PrunedNode does the subtraction wrap around.
	prunedCount := int((left-1)>>7 + (right-1)>>7)
	w.terminalCount, w.keyBytes = w.terminalCount+1, w.keyBytes+prunedCount*(bit>>3+1)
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
	if w.logNode(length, NodeForm(PrunedNode)); length+HashBytes > cap(w.buffer) {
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
	w.AppendAggregate(kind, digest.Aggregate)
}

// AppendAggregate completes a pruned node whose hash AppendHash has appended.
func (w *Writer) AppendAggregate(kind Kind, aggregate Aggregate) {
	if kind >= Counted {
		w.buffer = binary.AppendUvarint(w.buffer, aggregate.Count)
	}
	if kind == Summed {
		w.buffer = binary.AppendVarint(w.buffer, aggregate.Sum)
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
	nodeOffset, longPartCount := len(w.buffer), len(w.longParts)
	w.appendKeySuffix(knownBits, key)
	// No part is longer than in value, and the spare bytes let a short copy have a fixed length.
	countOffset := len(w.buffer)
	output := slices.Grow(w.buffer, 1+len(value)+spareBytes)
	output = output[:cap(output)]
	length, partCount, flags := countOffset+1, 0, byte(0)
	for offset := 0; offset < len(value); partCount, revealed = partCount+1, revealed>>1 {
		partBytes := int(value[offset])
		if partBytes <= MaxInlinePartBytes {
			output[length] = byte(2 * partBytes)
			if offset, length = offset+1, length+1; partBytes <= spareBytes && offset+spareBytes <= len(value) {
				binary.LittleEndian.PutUint64(output[length:], binary.LittleEndian.Uint64(value[offset:]))
			} else {
				copy(output[length:], value[offset:offset+partBytes])
			}
			offset, length = offset+partBytes, length+partBytes
			continue
		}
		partBytes, lengthBytes := decodeLongLength(binary.LittleEndian.Uint32(value[offset:]))
		hash, start := (*Hash)(value[offset+lengthBytes:]), offset+lengthBytes+HashBytes
		offset = start + partBytes
		switch number := w.addLongPart(hash, revealed&1 != 0); {
		case number != 0:
			length += putUvarint(output[length:], 2*number+1)
		case revealed&1 != 0:
			head, rest := []byte(nil), value[start:offset]
			if partCount == 0 && w.PacksBodies {
				head, rest = w.head.pack(key, rest)
			}
			if length += putUvarint(output[length:], 2*uint32(len(head)+len(rest))); head != nil {
				length, flags = length+copy(output[length:], head), PackedBodyFlag
			}
			length += copy(output[length:], rest)
		default:
			output[length] = hashOnlyPartHeader
			length += 1 + copy(output[length+1:], hash[:])
		}
	}
	output[countOffset], w.buffer, w.partCount = byte(partCount)|flags, output[:length], w.partCount+partCount
	if len(w.longParts) == longPartCount {
		w.logNode(nodeOffset, NodeForm(LeafNode))
	} else {
		w.logNode(nodeOffset, LongLeafForm)
	}
}

const spareBytes = 8

// putUvarint is binary.PutUvarint, without a branch between 1 and 2 bytes. It may write one more byte.
func putUvarint(output []byte, value uint32) int {
	if value >= 1<<14 {
		return binary.PutUvarint(output, uint64(value))
	}
	hasSecond := (0x7f - value) >> 31
	binary.LittleEndian.PutUint16(output, uint16(value&0x7f|hasSecond<<7|value>>7<<8))
	return int(1 + hasSecond)
}

func (w *Writer) appendKeySuffix(knownBits int, key []byte) {
	suffix := key[knownBits>>3:]
	w.keyBytes += len(key)
	w.buffer = append(binary.AppendUvarint(w.buffer, uint64(len(suffix))), suffix...)
}

// addLongPart returns 1 plus the index of an earlier part that can replace this one. If there is
// none, it lists the part and returns 0.
func (w *Writer) addLongPart(hash *Hash, reveal bool) uint32 {
	if w.heldCount > 0 {
		if index := w.HeldParts.FindPart(hash, reveal); index >= 0 {
			return uint32(index + 1)
		}
	}
	slot := w.findSlot(hash)
	if *slot != 0 && (!reveal || w.longParts[*slot-1].revealed) {
		return w.heldCount + *slot
	}
	w.longParts = append(w.longParts, writtenPart{})
	added := &w.longParts[len(w.longParts)-1]
	value := *hash
	added.hash, added.revealed, *slot = value, reveal, uint32(len(w.longParts))
	if slotsPerPart*len(w.longParts) > len(w.slots) {
		w.resizeSlots(2 * len(w.slots))
	}
	return 0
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
