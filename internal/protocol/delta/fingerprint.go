// Package delta lets a response leave out what the client holds from an earlier one. The client sends
// fingerprints of its long parts and subtrees, and the replica replaces each match with an index.
// docs/spec/delta.md is the specification.
//
// A client need not trust this package: it expands a delta and verifies the whole result, so a false
// match, by collision or by a lie, gives another root.
package delta

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Version is the first byte of a delta, where a proof has trie.ProofVersion.
const Version = 2

// droppedBits is the number of low bits of a 64-bit state that a fingerprint omits.
const droppedBits = 64 - 8*api.FingerprintBytes

// mix is not cryptographic, and need not be.
func mix(state, word uint64) uint64 {
	product := (state ^ word) * 0x9e3779b97f4a7c15
	return product ^ product>>32
}

// mixBytes mixes the length of data, and then its little-endian words, of which the last is padded with zeros.
func mixBytes(state uint64, data []byte) uint64 {
	state = mix(state, uint64(len(data)))
	for ; len(data) >= 8; data = data[8:] {
		state = mix(state, binary.LittleEndian.Uint64(data))
	}
	if len(data) == 0 {
		return state
	}
	var word uint64
	if cap(data) >= 8 {
		word = binary.LittleEndian.Uint64(data[:8]) & (1<<(8*len(data)) - 1)
	} else {
		for index, value := range data {
			word |= uint64(value) << (8 * index)
		}
	}
	return mix(state, word)
}

func mixPruned(encoding []byte) uint64 {
	return mix(uint64(len(encoding)), binary.LittleEndian.Uint64(encoding))
}

// getNodeFingerprint returns the high bits of state, with the last bit set unless the node is pruned.
func getNodeFingerprint(state uint64, start trie.NodeStart) uint64 {
	return state>>droppedBits&^1 | uint64(min(start.GetForm(), 1))
}

// subtree describes a node with its descendants.
type subtree struct {
	state uint64
	// endIndex is the index of the first node after the descendants, and end its offset.
	endIndex, end int32
}

// computeSubtrees returns an element for each of starts, which lists the nodes of data in preorder. It
// reuses the memory of destination.
func computeSubtrees(destination []subtree, data []byte, starts []trie.NodeStart) []subtree {
	subtrees := slices.Grow(destination[:0], len(starts))[:len(starts)]
	for index, end := len(starts)-1, len(data); index >= 0; index-- {
		start, form := starts[index].GetOffset(), starts[index].GetForm()
		node := subtree{endIndex: int32(index + 1), end: int32(end)}
		switch form {
		case trie.NodeForm(trie.InnerNode):
			left := &subtrees[index+1]
			right := &subtrees[left.endIndex]
			node = subtree{mix(mix(mixBytes(uint64(trie.InnerNode), data[start:end]), left.state), right.state), right.endIndex, right.end}
		case trie.NodeForm(trie.PrunedNode):
			node.state = mixPruned(data[start:end])
		case trie.NodeForm(trie.LeafNode):
			node.state = mixBytes(uint64(trie.LeafNode), data[start:end])
		case trie.DirectoryLeafForm:
			root := &subtrees[index+1]
			node = subtree{mix(mixBytes(uint64(trie.LeafNode), data[start:end]), root.state), root.endIndex, root.end}
		case trie.LongLeafForm:
			// A skeleton has only references to long parts, so this leaf matches nothing.
		}
		subtrees[index], end = node, start
	}
	return subtrees
}

// getPartFingerprint returns the first bytes of hash, with the last bit set if the part is revealed.
func getPartFingerprint(hash *trie.Hash, isRevealed bool) uint64 {
	fingerprint := binary.BigEndian.Uint64(hash[:]) >> droppedBits &^ 1
	if isRevealed {
		fingerprint |= 1
	}
	return fingerprint
}

func appendFingerprint(destination []byte, fingerprint uint64) []byte {
	return binary.BigEndian.AppendUint64(destination, fingerprint<<droppedBits)[:len(destination)+api.FingerprintBytes]
}

// fingerprintTable maps the fingerprints of a request to their indexes.
type fingerprintTable struct {
	count int
	// A slot is a fingerprint above its index plus 1, or 0. A collision takes the next slot.
	slots []uint64
	mask  uint64
	// hasLastBit means that the last bit of some fingerprint is set.
	hasLastBit bool
}

// A fingerprint that finds no slot within maxProbeCount is ignored, which bounds the time that a
// request with clustered fingerprints takes.
const maxProbeCount = 8

func (t *fingerprintTable) reset(encoded []byte) {
	const slotsPerFingerprint = 8 // Each probe beyond the first is a mispredicted branch.
	t.count = len(encoded) / api.FingerprintBytes
	slotCount := 1
	for slotCount < slotsPerFingerprint*t.count {
		slotCount *= 2
	}
	t.slots, t.mask = slices.Grow(t.slots[:0], slotCount+maxProbeCount)[:slotCount+maxProbeCount], uint64(slotCount-1)
	clear(t.slots)
	var union uint64
	for index := range t.count {
		data := encoded[index*api.FingerprintBytes:]
		fingerprint := uint64(binary.BigEndian.Uint16(data))<<32 | uint64(binary.BigEndian.Uint32(data[2:]))
		slots := t.getSlots(fingerprint)
		if free := slices.Index(slots, 0); free >= 0 {
			slots[free] = fingerprint<<droppedBits | uint64(index+1)
		}
		union |= fingerprint
	}
	t.hasLastBit = union&1 != 0
}

func (t *fingerprintTable) getSlots(fingerprint uint64) []uint64 {
	return t.slots[fingerprint>>1&t.mask:][:maxProbeCount]
}

// find returns the index of fingerprint, or -1.
func (t *fingerprintTable) find(fingerprint uint64) int {
	for _, slot := range t.getSlots(fingerprint) {
		if slot == 0 || slot>>droppedBits == fingerprint {
			return int(slot&(1<<droppedBits-1)) - 1
		}
	}
	return -1
}
