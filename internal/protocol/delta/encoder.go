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
	scanner      scanner
	// copies holds the outermost matching subtrees among those scanned so far, in order.
	copies []copiedNode
	header []byte
}

type copiedNode struct {
	span
	index int
}

// Reset starts a response. It returns the value for trie.Writer.HeldParts, which is nil if held names no part.
func (e *Encoder) Reset(held *api.Fingerprints) trie.HeldParts {
	e.parts.reset(held.Parts)
	if e.nodes.reset(held.Nodes); e.parts.count == 0 {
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

// Encode replaces the proof response[start:], which was written with the result of Reset, by its delta.
// It works in place, and leaves response as it is if the request named nothing.
func (e *Encoder) Encode(response []byte, start int) []byte {
	if e.parts.count+e.nodes.count == 0 {
		return response
	}
	proof := response[start:]
	if e.copies = e.copies[:0]; e.nodes.count > 0 {
		if e.scanner.visitNode == nil {
			e.scanner.visitNode = e.matchNode
		}
		e.scanner.scanProof(proof)
	}
	e.header = binary.AppendUvarint(append(e.header[:0], Version), uint64(len(e.copies)))
	length, offset := 0, int32(0)
	for _, copied := range e.copies {
		e.header = binary.AppendUvarint(binary.AppendUvarint(e.header, uint64(copied.start-offset)), uint64(copied.index))
		length, offset = length+copy(proof[length:], proof[offset:copied.start]), copied.end
	}
	if len(e.copies) == 0 {
		length = len(proof)
	} else {
		length += copy(proof[length:], proof[offset:])
	}
	return slices.Insert(response[:start+length], start, e.header...)
}

func (e *Encoder) matchNode(node scannedNode) {
	index := e.nodes.find(node.fingerprint)
	if index < 0 || node.end-node.start < minCopyBytes {
		return
	}
	count := len(e.copies)
	for count > 0 && e.copies[count-1].start >= node.start {
		count--
	}
	if count < e.nodes.count {
		e.copies = append(e.copies[:count], copiedNode{node.span, index})
	}
}
