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
	matches  []match
	header   []byte
}

// match is a node of the proof whose fingerprint the request has at index.
type match struct {
	span
	index int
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
	if e.matches = e.matches[:0]; e.nodes.hasLastBit {
		e.matchSubtrees(response)
	} else {
		e.matchPrunedNodes(response)
	}
	e.matches = e.matches[:min(len(e.matches), e.nodes.count)]
	e.header = binary.AppendUvarint(append(e.header[:0], Version), uint64(len(e.matches)))
	offset := start
	for _, next := range e.matches {
		e.header = binary.AppendUvarint(binary.AppendUvarint(e.header, uint64(int(next.start)-offset)), uint64(next.index))
		offset = int(next.end)
	}
	// The literal bytes so far end at length, and the next ones start at offset.
	length := start
	offset = start
	for _, next := range e.matches {
		length, offset = length+copy(response[length:], response[offset:next.start]), int(next.end)
	}
	length += copy(response[length:], response[offset:])
	return slices.Insert(response[:length], start, e.header...)
}

// matchSubtrees lists the outermost named nodes.
func (e *Encoder) matchSubtrees(response []byte) {
	e.subtrees = computeSubtrees(e.subtrees, response, e.starts)
	for index := 0; index < len(e.starts); {
		node, start := &e.subtrees[index], int32(e.starts[index].GetOffset())
		if named := e.nodes.find(getNodeFingerprint(node.state, e.starts[index])); named >= 0 && node.end-start >= minCopyBytes {
			e.matches, index = append(e.matches, match{span{start, node.end}, named}), int(node.endIndex)
		} else {
			index++
		}
	}
}

// matchPrunedNodes is matchSubtrees for a request that names only pruned nodes, as that of a next page does.
func (e *Encoder) matchPrunedNodes(response []byte) {
	for index, start := range e.starts {
		if start.GetForm() != trie.NodeForm(trie.PrunedNode) {
			continue
		}
		end := len(response)
		if index+1 < len(e.starts) {
			end = e.starts[index+1].GetOffset()
		}
		if named := e.nodes.find(getNodeFingerprint(mixPruned(response[start.GetOffset():end]), start)); named >= 0 {
			e.matches = append(e.matches, match{span{int32(start.GetOffset()), int32(end)}, named})
		}
	}
}
