package trie

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Limits of a decoded proof, which bound the verifier's memory whatever the input.
const (
	// MaxProofTerminals limits the number of leaves and pruned nodes.
	MaxProofTerminals = 1 << 19
	// MaxProofKeyBytes limits the total length of their keys and labels.
	MaxProofKeyBytes = 1 << 25
	// MaxProofParts limits the total number of parts.
	MaxProofParts = 1 << 21
)

var (
	// ErrInvalidProof is wrapped by every error that a wrong or incomplete proof causes.
	ErrInvalidProof = errors.New("invalid proof")
	// ErrProofTooLarge is wrapped by the error of a prover whose proof would exceed a limit.
	ErrProofTooLarge = errors.New("proof is too large")
	// ErrUnknownVersion is wrapped, beside ErrInvalidProof, if the first byte is not ProofVersion.
	ErrUnknownVersion = errors.New("unknown proof version")
)

// Proof is a pruned state whose root has been verified. It implements Reader, and is safe for
// concurrent reads. The zero Proof is ready for Verify, and can be reused.
type Proof struct {
	verified bool
	// directory has one terminal for each pruned node and leaf of the directory, in key order.
	directory []terminal
	trees     []provenTree
	// terminals holds the terminals of each tree in key order. keys and parts hold their contents.
	terminals []terminal
	keys      []byte
	parts     [][]byte
	decoder   decoder
}

// terminal is a leaf or a pruned node. The terminals of a tree partition its keys.
type terminal struct {
	// keyPrefix is getKeyPrefix of the key or the label's minimum.
	keyPrefix uint64
	// keyStart and keyEnd delimit, in Proof.keys, a leaf's key or the minimum of a pruned node's label.
	keyStart, keyEnd uint32
	// partStart and partEnd delimit a leaf's parts in Proof.parts. For a leaf of the directory,
	// partStart is an index into Proof.trees.
	partStart, partEnd uint32
	// withheld is the set of parts for which Proof.parts holds only the hash.
	withheld  PartMask
	labelBits uint16
	pruned    bool
	aggregate Aggregate
}

type provenTree struct {
	kind                       Kind
	terminalStart, terminalEnd int
	encodedBytes               int
}

// decoder is the state of one call of Verify.
type decoder struct {
	reader codec.Reader
	// path starts with the label of the node being decoded; its later bits are unspecified.
	path []byte
	// treePath and directoryPath back path, because a tree is decoded within the directory.
	treePath, directoryPath [MaxKeyBytes]byte
	inDirectory             bool
	kind                    Kind
	revealedBytes           int
	// bodies holds the unpacked bodies. When it grows, earlier slices keep the old array alive.
	bodies []byte
	hashes hashQueue
}

// Verify decodes data and checks that it is a pruned copy of the state with this root. The proof
// aliases data, and invalidates the entries that it returned earlier. After an error, every read fails.
//
// The list of long parts starts with heldParts, which the request has named.
func (p *Proof) Verify(data []byte, root Hash, heldParts ...LongPart) error {
	actualRoot, err := p.decode(data, heldParts)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	if actualRoot != root {
		return fmt.Errorf("%w: its root is %x, expected %x", ErrInvalidProof, actualRoot, root)
	}
	p.verified = true
	return nil
}

// CountRevealedBytes returns the total length of the long parts that the proof carries itself.
func (p *Proof) CountRevealedBytes() int { return p.decoder.revealedBytes }

// ComputeRoot returns the root of the proof data, for a caller that authenticates it by another proof.
func ComputeRoot(data []byte) (Hash, error) {
	root, err := new(Proof).decode(data, nil)
	if err != nil {
		return Hash{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	return root, nil
}

func (p *Proof) decode(data []byte, heldParts []LongPart) (Hash, error) {
	p.verified = false
	p.directory, p.trees, p.terminals, p.keys, p.parts = p.directory[:0], p.trees[:0], p.terminals[:0], p.keys[:0], p.parts[:0]
	d := &p.decoder
	d.reader, d.revealedBytes = codec.NewReader(data), 0
	d.hashes.reset(heldParts)
	d.path, d.inDirectory, d.kind, d.bodies = d.directoryPath[:], true, Plain, d.bodies[:0]
	if version := d.reader.ReadUint8(); version != ProofVersion && d.reader.Err() == nil {
		return Hash{}, fmt.Errorf("%w %d, expected %d", ErrUnknownVersion, version, ProofVersion)
	}
	rootType := NodeType(d.reader.ReadUint8())
	if rootType == emptyNode {
		return hashEmptyState(), d.reader.Finish()
	}
	p.decodeNode(rootType, 0)
	if err := d.reader.Finish(); err != nil {
		return Hash{}, err
	}
	d.hashes.flush()
	return d.hashes.subtrees[0].Hash, nil
}

// decodeNode adds one subtree to the hashQueue, unless it fails. Each level adds to knownBits, so the depth of the
// recursion is at most the number of bits of a key, in the directory and again in a tree.
func (p *Proof) decodeNode(nodeType NodeType, knownBits int) {
	d := &p.decoder
	switch {
	case d.reader.Err() != nil:
	case nodeType == InnerNode:
		p.decodeInner(knownBits)
	case nodeType == PrunedNode:
		p.decodePruned(knownBits)
	case nodeType != LeafNode:
		d.reader.Failf("node type is %d, expected at most %d", nodeType, LeafNode)
	case d.inDirectory:
		p.decodeDirectoryLeaf(knownBits)
	default:
		p.decodeLeaf(knownBits)
	}
}

func (p *Proof) decodeInner(knownBits int) {
	const typePairCount = nodeTypeCount * nodeTypeCount
	d := &p.decoder
	header := d.reader.ReadCount("inner node header", 8*MaxKeyBytes*typePairCount)
	bit := knownBits + header/typePairCount
	if bit >= 8*MaxKeyBytes {
		d.reader.Failf("crit bit is %d, expected less than %d", bit, 8*MaxKeyBytes)
		return
	}
	if bit > knownBits {
		prefix := d.extendPath(knownBits, (bit+7)>>3)
		if bit&7 != 0 && prefix != nil && prefix[bit>>3]<<(bit&7) != 0 {
			d.reader.Failf("prefix has nonzero padding after bit %d", bit)
		}
	}
	branchBit := byte(0x80 >> (bit & 7))
	d.path[bit>>3] &^= branchBit
	p.decodeNode(NodeType(header/nodeTypeCount%nodeTypeCount), bit+1)
	d.path[bit>>3] |= branchBit
	p.decodeNode(NodeType(header%nodeTypeCount), bit+1)
	if d.reader.Err() == nil {
		d.hashes.addInner(d.kind, d.path, bit)
	}
}

// extendPath reads the bytes of the path from the first one that is not wholly known up to length.
// It returns the first length bytes of the path, or nil after an error.
func (d *decoder) extendPath(knownBits, length int) []byte {
	start := knownBits >> 3
	suffix := d.reader.ReadBytes(length - start)
	if partialBits := knownBits & 7; partialBits != 0 && (len(suffix) == 0 || (suffix[0]^d.path[start])>>(8-partialBits) != 0) {
		d.reader.Failf("key contradicts the %d bits of its label", knownBits)
	}
	if d.reader.Err() != nil {
		return nil
	}
	copy(d.path[start:], suffix)
	return d.path[:length]
}

func (d *decoder) decodeKey(knownBits int) []byte {
	start := knownBits >> 3
	key := d.extendPath(knownBits, start+d.reader.ReadCount("key suffix length", MaxKeyBytes-start))
	if len(key) == 0 {
		d.reader.Failf("key is empty")
	}
	return key
}

func (p *Proof) decodePruned(knownBits int) {
	d := &p.decoder
	digest := d.hashes.addSubtree()
	if hash := d.reader.ReadBytes(HashBytes); hash != nil {
		copyHash(digest.Hash[:], hash)
	}
	if d.kind >= Counted {
		digest.Count = d.reader.ReadUvarint()
	}
	if d.kind == Summed {
		digest.Sum = d.reader.ReadVarint()
	}
	node := p.addTerminal(knownBits)
	node.pruned, node.aggregate = true, digest.Aggregate
}

func (p *Proof) decodeDirectoryLeaf(knownBits int) {
	d := &p.decoder
	startOffset := d.reader.Offset()
	key := d.decodeKey(knownBits)
	tree := provenTree{kind: Kind(d.reader.ReadCount("tree kind", int(Summed))), terminalStart: len(p.terminals)}
	d.path, d.inDirectory, d.kind = d.treePath[:], false, tree.kind
	p.decodeNode(NodeType(d.reader.ReadUint8()), 0)
	d.path, d.inDirectory, d.kind = d.directoryPath[:], true, Plain
	tree.terminalEnd, tree.encodedBytes = len(p.terminals), d.reader.Offset()-startOffset
	p.addTerminal(8 * len(key)).partStart = uint32(len(p.trees))
	p.trees = append(p.trees, tree)
	if d.reader.Err() == nil {
		d.hashes.addDirectoryLeaf(key, tree.kind)
	}
}

func (p *Proof) decodeLeaf(knownBits int) {
	d := &p.decoder
	key := d.decodeKey(knownBits)
	partStart, partCount := len(p.parts), d.reader.ReadCount("part count", PackedBodyFlag+MaxPartCount)
	isPacked := partCount > PackedBodyFlag
	if isPacked {
		partCount -= PackedBodyFlag
	} else if partCount > MaxPartCount {
		d.reader.Failf("part count is %d, expected at most %d", partCount, MaxPartCount)
		return
	}
	p.parts = slices.Grow(p.parts, partCount)[:partStart+partCount]
	input := d.hashes.startInput()
	end := len(appendKeyInput(input[:0], tagLeaf, key))
	var withheld PartMask
	for index, parts := 0, p.parts[partStart:]; index < len(parts); index, isPacked = index+1, false {
		switch header := d.reader.ReadCount("part header", 2*max(MaxPartBytes, MaxProofParts)+1); {
		case isPacked && (header&1 != 0 || header <= 2*MaxInlinePartBytes):
			d.reader.Failf("packed body has the header %d, expected that of a long part's bytes", header)
			return
		case header == 0:
			parts[index], input[end] = []byte{}, 0
			end++
		case header&1 == 0 && header <= 2*MaxInlinePartBytes:
			parts[index], input[end] = d.reader.ReadBytes(header/2), byte(header/2)
			end += 1 + copy(input[end+1:], parts[index])
		default:
			partIndex := d.decodeLongPart(header, isPacked, key)
			if d.reader.Err() != nil {
				return
			}
			part := &d.hashes.longParts[partIndex]
			if part.withheld {
				withheld |= 1 << index
			}
			parts[index], input[end] = part.data, hashedPartMarker
			d.hashes.usePart(partIndex, end+1)
			end += 1 + HashBytes
		}
	}
	subtree := d.hashes.addSubtree()
	subtree.Aggregate = GetLeafAggregate(d.kind, key)
	leaf := p.addTerminal(8 * len(key))
	leaf.partStart, leaf.partEnd, leaf.withheld, leaf.aggregate = uint32(partStart), uint32(len(p.parts)), withheld, subtree.Aggregate
	d.hashes.finishInput(subtree, end)
}

// decodeLongPart returns the index of a part of the leaf with key in the list of long parts, unless it fails.
func (d *decoder) decodeLongPart(header int, isPacked bool, key []byte) (partIndex int) {
	partIndex = len(d.hashes.longParts)
	if header&1 != 0 && header != hashOnlyPartHeader {
		if header/2 > partIndex {
			d.reader.Failf("part refers to long part %d, expected less than %d", header/2-1, partIndex)
		}
		return header/2 - 1
	}
	d.hashes.longParts = append(d.hashes.longParts, LongPart{})
	part := &d.hashes.longParts[partIndex]
	if part.withheld = header == hashOnlyPartHeader; part.withheld {
		part.data = d.reader.ReadBytes(HashBytes)
		copy(part.hash[:], part.data)
	} else {
		if part.data = d.reader.ReadBytes(header / 2); isPacked {
			part.data = d.unpackBody(key, part.data)
		}
		d.revealedBytes += len(part.data)
	}
	return partIndex
}

func (d *decoder) unpackBody(key, packed []byte) []byte {
	start, isValid := len(d.bodies), false
	if d.bodies, isValid = AppendUnpackedBody(d.bodies, key, packed); !isValid {
		d.reader.Failf("packed body does not fit its key %x", key)
	}
	return d.bodies[start:len(d.bodies):len(d.bodies)]
}

// addTerminal adds a terminal whose label is the first labelBits of the path, and returns it.
func (p *Proof) addTerminal(labelBits int) *terminal {
	terminals, path := &p.terminals, p.decoder.path
	if p.decoder.inDirectory {
		terminals = &p.directory
	}
	start, end := len(p.keys), len(p.keys)+(labelBits+7)>>3
	if end-start <= HashBytes && start+HashBytes <= cap(p.keys) {
		copyHash(p.keys[start:start+HashBytes], path) // A move of fixed size is faster.
		p.keys = p.keys[:end]
	} else {
		p.keys = append(p.keys, path[:end-start]...)
	}
	if end > start {
		p.keys[end-1] = path[end-start-1] & (0xff << (-labelBits & 7))
	}
	*terminals = append(*terminals, terminal{})
	node := &(*terminals)[len(*terminals)-1]
	node.keyPrefix = binary.BigEndian.Uint64(path) &^ (math.MaxUint64 >> labelBits)
	node.keyStart, node.keyEnd, node.labelBits = uint32(start), uint32(end), uint16(labelBits)
	if len(p.terminals)+len(p.directory) > MaxProofTerminals || len(p.keys) > MaxProofKeyBytes || len(p.parts) > MaxProofParts {
		p.decoder.reader.Failf("proof exceeds %d terminals, %d key bytes or %d parts", MaxProofTerminals, MaxProofKeyBytes, MaxProofParts)
	}
	return node
}
