package delta

import (
	"encoding/binary"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// minCopyBytes is the length of the shortest subtree that is longer than any encoding of its copy.
const minCopyBytes = 8

// Encoder turns a replica's proof into a delta. The zero value is ready for Reset.
type Encoder struct {
	parts, nodes fingerprintTable
	// starts is the writer's log, and subtrees is parallel to it.
	starts   []trie.NodeStart
	subtrees []subtree
	copies   []byte
}

// Reset starts a response. It returns the value for trie.Writer.HeldParts, which is nil if held names nothing.
func (e *Encoder) Reset(held *api.Fingerprints) trie.HeldParts {
	e.parts.reset(held.Parts)
	e.nodes.reset(held.Nodes)
	if e.starts = e.starts[:0]; held.IsEmpty() {
		return nil
	}
	return e
}

// CountParts implements trie.HeldParts.
func (e *Encoder) CountParts() int { return e.parts.count }

// FindPart implements trie.HeldParts.
func (e *Encoder) FindPart(hash *trie.Hash, needsData bool) int {
	index := e.parts.find(getPartFingerprint(hash, true))
	if index < 0 && !needsData {
		return e.parts.find(getPartFingerprint(hash, false))
	}
	return index
}

// GetNodeLog implements trie.HeldParts.
func (e *Encoder) GetNodeLog() *[]trie.NodeStart {
	if e.nodes.count == 0 {
		return nil
	}
	return &e.starts
}

// Encode replaces the proof response[start:], which was written with the result of Reset, by its delta.
// It works in place, and leaves response as it is if the request named nothing.
func (e *Encoder) Encode(response []byte, start int) []byte {
	if e.parts.count+e.nodes.count == 0 {
		return response
	}
	e.subtrees, e.copies = computeSubtrees(e.subtrees, response, e.starts), e.copies[:0]
	// The literal bytes so far end at length, and the next ones start at offset.
	length, offset, copyCount := start, start, 0
	for index := 0; index < len(e.starts) && copyCount < e.nodes.count; {
		node, nodeStart := &e.subtrees[index], e.starts[index].GetOffset()
		named := e.nodes.find(node.state >> droppedBits)
		if named < 0 || int(node.end)-nodeStart < minCopyBytes {
			index++
			continue
		}
		e.copies = binary.AppendUvarint(binary.AppendUvarint(e.copies, uint64(nodeStart-offset)), uint64(named))
		length += copy(response[length:], response[offset:nodeStart])
		index, offset, copyCount = int(node.endIndex), int(node.end), copyCount+1
	}
	length += copy(response[length:], response[offset:])
	var header [1 + binary.MaxVarintLen16]byte
	e.copies = slices.Insert(e.copies, 0, binary.AppendUvarint(append(header[:0], Version), uint64(copyCount))...)
	return slices.Insert(response[:length], start, e.copies...)
}
