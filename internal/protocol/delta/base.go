package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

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

// HeldProof is a verified proof, split into its long parts and the rest. It is not safe for concurrent use.
type HeldProof struct {
	proof []byte
	// parts is in the order of first use.
	parts []usedPart
	// skeleton is the proof with each long part replaced by its index in parts.
	skeleton []byte
	// nodes lists those of the skeleton in postorder.
	nodes []scannedNode

	// The remaining fields are scratch space.
	scanner        scanner
	subtrees       []subtree
	named, orphans []scannedNode
	// numbers holds, for each element of the proof's own list, 1 plus its index in parts, or 0.
	numbers []int32
	// packedKeys holds the keys of the leaves that have packed bodies.
	packedKeys []byte
}

var heldProofs = sync.Pool{New: func() any { return new(HeldProof) }}

// usedPart is a long part that is copied and hashed only if a request names it.
type usedPart struct {
	// held is nil if the proof carries the part or its hash, in content.
	held    *trie.LongPart
	content span
	// packedKey is empty unless content is a packed body.
	packedKey  span
	isWithheld bool
	// isJoined is false for a part that occurs only as the first of a leaf's several: a row's own body,
	// which no other page repeats.
	isJoined bool
}

// NewHeldProof splits a proof that trie.Proof.Verify has accepted with heldParts. It aliases both. The Parts of
// its bases do not, so a chain of deltas retains no earlier proof.
func NewHeldProof(proof []byte, heldParts []trie.LongPart) *HeldProof {
	h := heldProofs.Get().(*HeldProof)
	h.proof, h.parts, h.skeleton, h.packedKeys = proof, h.parts[:0], h.skeleton[:0], h.packedKeys[:0]
	h.numbers = append(h.numbers[:0], make([]int32, len(heldParts))...)
	s, numbers := &h.scanner, h.numbers
	var offset int32
	s.visitPart = func(encoding span, header int, isRowBody bool, packedKey []byte) {
		listIndex := (header - firstIndexHeader) / 2
		switch {
		case header == withheldHeader:
			h.parts = append(h.parts, usedPart{content: span{encoding.end - trie.HashBytes, encoding.end}, isWithheld: true})
			listIndex, numbers = len(numbers), append(numbers, int32(len(h.parts)))
		case header&1 == 0:
			keySpan := span{int32(len(h.packedKeys)), int32(len(h.packedKeys) + len(packedKey))}
			h.parts, h.packedKeys = append(h.parts, usedPart{content: span{encoding.end - int32(header/2), encoding.end}, packedKey: keySpan}), append(h.packedKeys, packedKey...)
			listIndex, numbers = len(numbers), append(numbers, int32(len(h.parts)))
		case numbers[listIndex] == 0:
			h.parts = append(h.parts, usedPart{held: &heldParts[listIndex]})
			numbers[listIndex] = int32(len(h.parts))
		}
		index := numbers[listIndex] - 1
		h.parts[index].isJoined = h.parts[index].isJoined || !isRowBody
		if h.skeleton = append(h.skeleton, proof[offset:encoding.start]...); packedKey != nil {
			h.skeleton[len(h.skeleton)-1] -= trie.PackedBodyFlag
		}
		h.skeleton = binary.AppendUvarint(h.skeleton, uint64(firstIndexHeader+2*index))
		offset, s.removedBytes = encoding.end, int(encoding.end)-len(h.skeleton)
	}
	s.scanProof(proof)
	h.skeleton, h.numbers = append(h.skeleton, proof[offset:]...), numbers
	h.listNodes()
	return h
}

// Release lets a later call of NewHeldProof reuse the memory of h, whose bases stay valid. Calling it is optional.
func (h *HeldProof) Release() {
	clear(h.parts)
	h.proof, h.scanner.data, h.scanner.visitPart = nil, nil, nil
	heldProofs.Put(h)
}

// copyPart returns a part that retains no buffer of a response.
func (h *HeldProof) copyPart(part *usedPart) trie.LongPart {
	switch content := h.proof[part.content.start:part.content.end]; {
	case part.held != nil:
		return *part.held
	case part.isWithheld:
		return trie.NewWithheldPart(trie.Hash(content))
	case part.packedKey.end > part.packedKey.start:
		key := h.packedKeys[part.packedKey.start:part.packedKey.end]
		body, _ := trie.AppendUnpackedBody(make([]byte, 0, len(key)+len(content)), key, content) // The verifier has accepted it.
		return trie.NewRevealedPart(body)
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

func (h *HeldProof) listNodes() {
	s := &h.scanner
	h.subtrees, h.nodes = computeSubtrees(h.subtrees, h.skeleton, s.starts), slices.Grow(h.nodes[:0], len(s.starts))[:len(s.starts)]
	for position, index := range s.postorder {
		start, found, node := s.starts[index], &h.subtrees[index], &h.nodes[position]
		node.start, node.end = int32(start.GetOffset()), found.end
		node.fingerprint, node.isPruned = getNodeFingerprint(found.state, start), start.GetForm() == trie.NodeForm(trie.PrunedNode)
	}
}

func (h *HeldProof) getMaxNamedCount() int {
	return min(max(smallNamedCount, len(h.skeleton)/skeletonBytesPerName), api.MaxFingerprintCount)
}

func (h *HeldProof) newBase(parts []usedPart, nodes []scannedNode) *Base {
	maxNamedCount := h.getMaxNamedCount()
	parts = parts[:min(len(parts), maxNamedCount)]
	nodes = nodes[:min(len(nodes), maxNamedCount-len(parts))]
	base := &Base{Parts: make([]trie.LongPart, len(parts)), skeleton: bytes.Clone(h.skeleton), nodes: make([]span, len(nodes))}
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
	for minBytes := int32(minNamedBytes); ; minBytes += minBytes / 2 {
		if h.selectNodes(minBytes); len(h.named) <= max(h.getMaxNamedCount()-len(h.parts), 0) {
			return h.newBase(h.parts, h.named)
		}
	}
}

// selectNodes sets named to each node that would take minBytes in a delta if only its descendants were named.
func (h *HeldProof) selectNodes(minBytes int32) {
	named, outermost := h.named[:0], h.orphans[:0]
	for _, node := range h.nodes {
		remainingBytes, count := node.end-node.start, len(outermost)
		for ; count > 0 && outermost[count-1].start >= node.start; count-- {
			remainingBytes -= outermost[count-1].end - outermost[count-1].start - copyBytes
		}
		if remainingBytes >= minBytes {
			outermost, named = append(outermost[:count], node), append(named, node)
		}
	}
	h.named, h.orphans = named, outermost
}

// NewOtherPageBase returns the base for a request of another page of the same query: the joined parts,
// and the pruned nodes of the upper levels.
func (h *HeldProof) NewOtherPageBase() *Base {
	parts := slices.DeleteFunc(slices.Clone(h.parts), func(part usedPart) bool { return !part.isJoined })
	// orphans holds the nodes whose parent is still to come.
	named, orphans := h.named[:0], h.orphans[:0]
	for _, node := range h.nodes {
		for ; len(orphans) > 0 && orphans[len(orphans)-1].start >= node.start; orphans = orphans[:len(orphans)-1] {
			if child := orphans[len(orphans)-1]; child.isPruned && upperLevelDivisor*int(node.end-node.start) >= len(h.skeleton) {
				named = append(named, child)
			}
		}
		orphans = append(orphans, node)
	}
	h.named, h.orphans = named, orphans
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
