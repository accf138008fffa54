package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/protocol/api"
	"github.com/proofjoin/proofjoin/internal/verify/codec"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// What a client names is its own choice. See journal/refresh-deltas.md.
const (
	// smallNamedCount keeps the request of a feed within the 8 KiB that a replica treats as small. A larger
	// proof may name one thing for each skeletonBytesPerName.
	smallNamedCount      = 1024
	skeletonBytesPerName = 32
	// minNamedBytes is how many bytes a subtree has to save, beyond its named descendants, to be named itself.
	minNamedBytes = trie.HashBytes
	// copyBytes is the typical length of a copy in a delta.
	copyBytes = 3
	// A pruned node is in the upper levels if its parent has 1/upperLevelDivisor of the skeleton's bytes.
	upperLevelDivisor = 32
)

// The capacities that most feeds need.
const (
	initialPartCount     = 256
	initialSkeletonBytes = 16 << 10
)

// Base is what one request names of an earlier proof. It is immutable.
type Base struct {
	// Fingerprints goes into the request.
	Fingerprints api.Fingerprints
	// Parts holds the named long parts, with which the list of an expanded proof starts.
	Parts []trie.LongPart
	// nodes delimits the named subtrees in skeleton.
	skeleton []byte
	nodes    []span
}

// HeldProof is a verified proof, split into its long parts and the rest. It is immutable.
type HeldProof struct {
	proof []byte
	// parts is in the order of first use.
	parts []usedPart
	// skeleton is the proof with each long part replaced by its index in parts.
	skeleton []byte
}

// usedPart is a long part that is copied and hashed only if a request names it.
type usedPart struct {
	// held is nil if the proof carries the part or its hash, in content.
	held       *trie.LongPart
	content    span
	isWithheld bool
	// isJoined is false for a part that occurs only as the first of a leaf's several: a row's own body,
	// which no other page repeats.
	isJoined bool
}

// NewHeldProof splits a proof that trie.Proof.Verify has accepted with heldParts. It aliases both. The Parts of
// its bases do not, so a chain of deltas retains no earlier proof.
func NewHeldProof(proof []byte, heldParts []trie.LongPart) *HeldProof {
	h := &HeldProof{proof: proof, parts: make([]usedPart, 0, initialPartCount), skeleton: make([]byte, 0, min(len(proof), initialSkeletonBytes))}
	// numbers holds, for each element of the proof's own list, 1 plus its index in h.parts, or 0.
	numbers := make([]int32, len(heldParts), len(heldParts)+initialPartCount)
	var offset int32
	s := newScanner(proof)
	s.visitPart = func(encoding span, header int, isRowBody bool) {
		listIndex := (header - firstIndexHeader) / 2
		switch {
		case header == withheldHeader:
			h.parts = append(h.parts, usedPart{content: span{encoding.end - trie.HashBytes, encoding.end}, isWithheld: true})
			listIndex, numbers = len(numbers), append(numbers, int32(len(h.parts)))
		case header&1 == 0:
			h.parts = append(h.parts, usedPart{content: span{encoding.end - int32(header/2), encoding.end}})
			listIndex, numbers = len(numbers), append(numbers, int32(len(h.parts)))
		case numbers[listIndex] == 0:
			h.parts = append(h.parts, usedPart{held: &heldParts[listIndex]})
			numbers[listIndex] = int32(len(h.parts))
		}
		index := numbers[listIndex] - 1
		h.parts[index].isJoined = h.parts[index].isJoined || !isRowBody
		h.skeleton = binary.AppendUvarint(append(h.skeleton, proof[offset:encoding.start]...), uint64(firstIndexHeader+2*index))
		offset = encoding.end
	}
	s.scanProof()
	h.skeleton = append(h.skeleton, proof[offset:]...)
	return h
}

// copyPart returns a part that retains no buffer of a response.
func (h *HeldProof) copyPart(part *usedPart) trie.LongPart {
	switch content := h.proof[part.content.start:part.content.end]; {
	case part.held != nil:
		return *part.held
	case part.isWithheld:
		return trie.NewWithheldPart(trie.Hash(content))
	default:
		return trie.NewRevealedPart(bytes.Clone(content))
	}
}

// scannedNode is a node of a skeleton, with its descendants.
type scannedNode struct {
	span
	fingerprint uint64
	isPruned    bool
}

// listNodes returns the nodes of the skeleton in postorder.
func (h *HeldProof) listNodes() []scannedNode {
	s := newScanner(h.skeleton)
	s.scanProof()
	subtrees, nodes := computeSubtrees(nil, h.skeleton, s.starts), make([]scannedNode, len(s.starts))
	for position, index := range s.postorder {
		start, found := s.starts[index], &subtrees[index]
		nodes[position] = scannedNode{span{int32(start.GetOffset()), found.end}, getNodeFingerprint(found.state, start), start.GetForm() == trie.NodeForm(trie.PrunedNode)}
	}
	return nodes
}

func (h *HeldProof) getMaxNamedCount() int {
	return min(max(smallNamedCount, len(h.skeleton)/skeletonBytesPerName), api.MaxFingerprintCount)
}

func (h *HeldProof) newBase(parts []usedPart, nodes []scannedNode) *Base {
	maxNamedCount := h.getMaxNamedCount()
	parts = parts[:min(len(parts), maxNamedCount)]
	nodes = nodes[:min(len(nodes), maxNamedCount-len(parts))]
	base := &Base{Parts: make([]trie.LongPart, len(parts)), skeleton: h.skeleton, nodes: make([]span, len(nodes))}
	encoded := make([]byte, 0, api.FingerprintBytes*(len(parts)+len(nodes)+1))
	for index := range parts {
		base.Parts[index] = h.copyPart(&parts[index])
		hash := base.Parts[index].GetHash()
		encoded = appendFingerprint(encoded, getPartFingerprint(&hash, !base.Parts[index].IsWithheld()))
	}
	for index, node := range nodes {
		base.nodes[index], encoded = node.span, appendFingerprint(encoded, node.fingerprint)
	}
	base.Fingerprints.Parts, base.Fingerprints.Nodes = encoded[:api.FingerprintBytes*len(parts)], encoded[api.FingerprintBytes*len(parts):]
	return base
}

// NewRefreshBase returns the base for a request of the same page: all parts, and subtrees as small as the limit allows.
func (h *HeldProof) NewRefreshBase() *Base {
	nodes := h.listNodes()
	for minBytes := int32(minNamedBytes); ; minBytes += minBytes / 2 {
		if named := selectNodes(nodes, minBytes); len(named) <= max(h.getMaxNamedCount()-len(h.parts), 0) {
			return h.newBase(h.parts, named)
		}
	}
}

// selectNodes returns each of nodes that would take minBytes in a delta if only its descendants were named.
func selectNodes(nodes []scannedNode, minBytes int32) []scannedNode {
	named := make([]scannedNode, 0, len(nodes)/2)
	var outermost []span
	for _, node := range nodes {
		remainingBytes, count := node.end-node.start, len(outermost)
		for ; count > 0 && outermost[count-1].start >= node.start; count-- {
			remainingBytes -= outermost[count-1].end - outermost[count-1].start - copyBytes
		}
		if remainingBytes >= minBytes {
			outermost, named = append(outermost[:count], node.span), append(named, node)
		}
	}
	return named
}

// NewOtherPageBase returns the base for a request of another page of the same query: the joined parts,
// and the pruned nodes of the upper levels.
func (h *HeldProof) NewOtherPageBase() *Base {
	parts := slices.DeleteFunc(slices.Clone(h.parts), func(part usedPart) bool { return !part.isJoined })
	// orphans holds the nodes whose parent is still to come.
	var named, orphans []scannedNode
	for _, node := range h.listNodes() {
		for ; len(orphans) > 0 && orphans[len(orphans)-1].start >= node.start; orphans = orphans[:len(orphans)-1] {
			if child := orphans[len(orphans)-1]; child.isPruned && upperLevelDivisor*int(node.end-node.start) >= len(h.skeleton) {
				named = append(named, child)
			}
		}
		orphans = append(orphans, node)
	}
	return h.newBase(parts, named)
}

// IsDelta reports whether data is a delta, and not a whole proof.
func IsDelta(data []byte) bool { return len(data) > 0 && data[0] == Version }

// Expand returns the unverified proof that the delta data encodes against b. Its list of long parts
// starts with b.Parts. An error wraps trie.ErrInvalidProof.
func (b *Base) Expand(data []byte) ([]byte, error) {
	reader := codec.NewReader(data[1:])
	type instruction struct {
		literalBytes int
		source       span
	}
	instructions, literalBytes, copiedBytes := make([]instruction, reader.ReadCount("copy count", len(b.nodes))), 0, 0
	for index := range instructions {
		next := instruction{reader.ReadCount("literal length", len(data)), b.nodes[reader.ReadCount("node index", len(b.nodes)-1)]}
		instructions[index], literalBytes, copiedBytes = next, literalBytes+next.literalBytes, copiedBytes+int(next.source.end-next.source.start)
	}
	if literalBytes > reader.Remaining() || copiedBytes > api.MaxResponseBytes {
		reader.Failf("the copies follow %d of %d literal bytes and have %d bytes, expected at most %d", literalBytes, reader.Remaining(), copiedBytes, api.MaxResponseBytes)
	}
	if reader.Err() != nil {
		return nil, fmt.Errorf("%w: delta: %w", trie.ErrInvalidProof, reader.Err())
	}
	proof := make([]byte, 0, reader.Remaining()+copiedBytes)
	for _, next := range instructions {
		proof = append(append(proof, reader.ReadBytes(next.literalBytes)...), b.skeleton[next.source.start:next.source.end]...)
	}
	return append(proof, reader.ReadBytes(reader.Remaining())...), nil
}
