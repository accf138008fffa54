package indexlog

import (
	"bytes"
	"slices"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/slab"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// Streams separates the first records of chains from the later ones, which die within maxChainLength changes of their partition.
type Streams struct{ First, Later *segment.Stream }

// Writer appends the records of partitions. It is not safe for concurrent use.
type Writer struct {
	Streams Streams

	encoder recordEncoder
	summary summary
	// baseNodes has those of partitionPass.base.
	baseNodes nodeTable
	id        []byte
	// levels and lines are the buffers of prefetchChanges.
	levels [2][]node.Reference
	lines  []slab.Address
}

// CombineIDs returns the id of the subtree that leaves form.
func CombineIDs(leaves []Leaf) []byte {
	first, last := leaves[0].ID, leaves[len(leaves)-1].ID
	if len(leaves) == 1 {
		return bytes.Clone(first)
	}
	return record.AppendID(nil, first, trie.FindCritBit(first, last))
}

// WriteLeaves saves leaves, which form a subtree with this digest, as a partition that no later checkpoint extends before it is loaded.
func (w *Writer) WriteLeaves(treeName string, digest trie.Digest, leaves []Leaf) (*Partition, error) {
	partition := &Partition{Subtree: transfer.Subtree{ID: CombineIDs(leaves), Digest: digest}}
	w.encoder.reset()
	for index := range leaves {
		partition.ByteCount += leaves[index].ByteCount
		w.encoder.addLeaf(&leaves[index])
	}
	location, err := w.Streams.First.Append(w.encoder.finish(), engine.GetTreeTag(treeName))
	partition.Records = []segment.Location{location}
	return partition, err
}

// WritePiece saves piece, as one partition unless it has grown too large. getLocation returns the record of a stub, which it writes if
// there is none. It may be called twice for one.
//
// A chain is extended by the changes since its last record. A full one is consolidated, to its first record and one with all
// changes since that. It starts again once the later records have cost as much as the first, which bounds both the bytes that are
// written for each change and those that a load reads.
func (w *Writer) WritePiece(treeName string, differ *Differ, piece Piece, getLocation func(*node.Stub) (segment.Location, error)) ([]*Partition, error) {
	pass := partitionPass{writer: w, treeName: treeName, differ: differ, getLocation: getLocation}
	if base := piece.Base; base != nil && !differ.hasObsoleteRecord(base.Records[:1]) {
		pass.base = base.summary
		pass.consolidates = len(base.Records) == maxChainLength || differ.hasObsoleteRecord(base.Records[1:])
		content, err := pass.encode(piece.Subtree)
		if err != nil {
			return nil, err
		}
		if changeBytes := base.changeBytes + len(content); changeBytes < base.Records[0].GetLength() && len(w.summary.stubs) <= differ.MaxStubCount {
			chain := base.Records
			if pass.consolidates {
				chain = chain[:1]
			}
			partition, err := pass.appendRecord(piece.Subtree, w.Streams.Later, chain, content)
			partition.changeBytes = changeBytes
			return []*Partition{partition}, err
		}
	}
	pass.base = summary{}
	subtrees, _ := differ.cutSubtree(nil, piece.Subtree)
	partitions := make([]*Partition, len(subtrees))
	for index, subtree := range subtrees {
		content, err := pass.encode(subtree)
		if err == nil {
			partitions[index], err = pass.appendRecord(subtree, w.Streams.First, nil, content)
		}
		if err != nil {
			return nil, err
		}
	}
	return partitions, nil
}

// partitionPass makes the record and the summary of a subtree in one walk, which stops at each subtree that base has.
type partitionPass struct {
	writer      *Writer
	treeName    string
	differ      *Differ
	getLocation func(*node.Stub) (segment.Location, error)
	// base is empty for the first record of a chain.
	base summary
	// consolidates means that runs refer to the first record of the chain, and not to the result of its last.
	consolidates bool

	// nextOrdinal follows the last stub that was found in base. Unchanged stubs keep their order, so a search starts there.
	nextOrdinal int
	// missCount is the number of stubs that base lacks since that one.
	missCount int
	// mayLackStubs is false if a run can stand for any stubs of base.
	mayLackStubs bool
	byteCount    uint64
	err          error
}

// encode returns the record of subtree, which is valid until the next call.
func (p *partitionPass) encode(subtree node.Reference) ([]byte, error) {
	p.writer.encoder.reset()
	p.writer.summary.reset()
	p.writer.baseNodes.reset(p.base.nodeFingerprints)
	p.nextOrdinal, p.missCount = 0, 0
	p.mayLackStubs = p.consolidates || p.differ.hasObsoleteLeaf(p.base.stubs)
	p.prefetchChanges(subtree)
	p.byteCount = p.addSubtree(subtree)
	return p.writer.encoder.finish(), p.err
}

// prefetchChanges visits the nodes that addSubtree will visit, level by level, so that their cache misses overlap.
func (p *partitionPass) prefetchChanges(subtree node.Reference) {
	w := p.writer
	level, next := w.levels[0], w.levels[1]
	level = append(level[:0], subtree)
	for len(level) > 0 {
		next = next[:0]
		w.lines = w.lines[:0]
		for _, reference := range level {
			if inner := reference.GetInner(); reference.GetType() == node.InnerType && p.findNode(inner) < 0 {
				left, right := inner.Children[0].Load(), inner.Children[1].Load()
				next = append(next, left, right)
				w.lines = append(w.lines, slab.Address(left), slab.Address(right))
			}
		}
		slab.PrefetchLines(w.lines)
		level, next = next, level
	}
	w.levels = [2][]node.Reference{level, next}
}

// appendRecord returns the partition of the last call of encode, whose result is content.
func (p *partitionPass) appendRecord(subtree node.Reference, stream *segment.Stream, chain []segment.Location, content []byte) (*Partition, error) {
	location, err := stream.Append(content, engine.GetTreeTag(p.treeName))
	header := subtree.GetHeader()
	return &Partition{
		Subtree: transfer.Subtree{ID: record.AppendID(nil, getFirstLabel(subtree).Key, int(header.Bit)), Digest: header.GetDigest(), ByteCount: p.byteCount},
		Records: slices.Concat(chain, []segment.Location{location}), summary: p.writer.summary.clone(),
	}, err
}

func (p *partitionPass) addSubtree(subtree node.Reference) (byteCount uint64) {
	if subtree.GetType() == node.StubType {
		p.addStub(subtree.GetStub())
		return uint64(subtree.GetStub().ByteCount)
	}
	inner, built := subtree.GetInner(), &p.writer.summary
	if index := p.findNode(inner); index >= 0 {
		saved := p.base.nodes[index]
		built.copySubtree(&p.base, index)
		p.addRun(int(saved.start), int(saved.end))
		return saved.byteCount
	}
	start := len(built.stubs)
	byteCount = p.addSubtree(inner.Children[0].Load()) + p.addSubtree(inner.Children[1].Load())
	built.addNode(inner, start, byteCount)
	return byteCount
}

// findNode returns the index in base of the node with the hash of inner, if runs can stand for all its stubs, or -1.
func (p *partitionPass) findNode(inner *node.Inner) int {
	if len(p.base.nodes) == 0 {
		return -1
	}
	index := p.writer.baseNodes.findIndex(computeFingerprint(&inner.Header))
	if index < 0 || !p.canCopy(p.base.stubs[p.base.nodes[index].start:p.base.nodes[index].end]) {
		return -1
	}
	return index
}

func (p *partitionPass) canCopy(stubs []savedStub) bool {
	return !p.mayLackStubs || !p.differ.hasObsoleteLeaf(stubs) && (!p.consolidates || !slices.ContainsFunc(stubs, savedStub.lacksOrigin))
}

// addRun encodes the stubs of base from start to end, exclusive.
func (p *partitionPass) addRun(start, end int) {
	p.nextOrdinal = end
	p.missCount = 0
	if !p.consolidates {
		p.writer.encoder.addRun(start, end-start)
		return
	}
	for _, stub := range p.base.stubs[start:end] {
		p.writer.encoder.addRun(stub.getOrigin(), 1)
	}
}

func (p *partitionPass) addStub(stub *node.Stub) {
	if p.err != nil {
		return
	}
	w := p.writer
	// Each missed stub has replaced about one of base. After the deletion of many leaves, the next unchanged node finds the position.
	candidates := p.base.stubFingerprints[p.nextOrdinal:]
	fingerprint := computeFingerprint(&stub.Header)
	offset := slices.Index(candidates[:min(len(candidates), 2*p.missCount+2*minNodeStubCount)], fingerprint)
	if ordinal := p.nextOrdinal + offset; offset >= 0 && p.canCopy(p.base.stubs[ordinal:][:1]) {
		w.summary.addStub(fingerprint, p.base.stubs[ordinal])
		p.addRun(ordinal, ordinal+1)
		return
	}
	stub.PrefetchDelta()
	p.missCount++
	var location segment.Location
	location, p.err = p.getLocation(stub)
	origin := noOrigin
	if len(p.base.stubs) == 0 {
		origin = len(w.summary.stubs)
	}
	w.summary.addStub(fingerprint, newSavedStub(location.GetSegment(), origin))
	label := stub.GetLabel()
	w.id = record.AppendID(w.id[:0], label.Key, label.Bits)
	w.encoder.addLeaf(&Leaf{Subtree: transfer.Subtree{ID: w.id, Digest: stub.GetDigest(), ByteCount: uint64(stub.ByteCount)}, Location: location, Delta: stub.GetDelta()})
}
