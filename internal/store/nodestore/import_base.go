package nodestore

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sort"

	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/indexlog"
	"github.com/proofjoin/proofjoin/internal/store/leaf"
	"github.com/proofjoin/proofjoin/internal/store/node"
	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/store/segment"
	"github.com/proofjoin/proofjoin/internal/store/transfer"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// These bound the memory of one chunk, whose subtrees may cover any amount of data that has been deleted since.
const (
	maxBaseLeafCount   = 1 << 15
	maxKnownEntryBytes = 12 << 20
)

// listedGroupLeafCount is about the square root of a partition's leaves, which makes the two listings for one change smallest.
const listedGroupLeafCount = 32

// importBase is what a directory holds before an import. Its partitions may come from different states. All that is reused
// is checked against the target's hashes, and a damaged record counts as absent.
type importBase struct {
	segments     *segment.Set
	state        indexlog.State
	checksLeaves bool
}

// chunkDifference divides the entries of a chunk between the base and a request.
type chunkDifference struct {
	plan *transfer.Plan
	// keptPartitions has, for each subtree of plan, the partitions that form it, or nil.
	keptPartitions [][]*indexlog.Partition
	// keptLeaves has, in key order, the leaves of the other subtrees that request omits.
	keptLeaves []indexlog.Leaf
	request    transfer.Request
}

// newChunkDifference returns the difference from an empty base.
func newChunkDifference(plan *transfer.Plan) *chunkDifference {
	whole := transfer.IDRange{FirstID: plan.Subtrees[0].ID, LastID: plan.Subtrees[len(plan.Subtrees)-1].ID}
	return &chunkDifference{
		plan: plan, keptPartitions: make([][]*indexlog.Partition, len(plan.Subtrees)),
		request: transfer.Request{TreeName: plan.TreeName, Ranges: []transfer.IDRange{whole}},
	}
}

// findOverlapping returns those of the disjoint and sorted items that contain the subtree with id, or that it contains.
func findOverlapping[T any](items []T, id []byte, getID func(*T) []byte) []T {
	items = items[sort.Search(len(items), func(index int) bool { return record.CompareIDs(getID(&items[index]), id) >= 0 }):]
	return items[:sort.Search(len(items), func(index int) bool { return record.CompareIDs(getID(&items[index]), id) > 0 })]
}

func getPartitionID(partition **indexlog.Partition) []byte { return (*partition).ID }
func getLeafID(saved *indexlog.Leaf) []byte                { return saved.ID }

// listPartitions returns the partitions of a tree. A single entry has the same hash in a tree of another kind, but not the same sum.
func (b *importBase) listPartitions(treeName string, kind trie.Kind) []*indexlog.Partition {
	if tree := b.state.FindTree(treeName); tree.Kind == kind {
		return tree.Partitions
	}
	return nil
}

func (b *importBase) findPartitions(plan *transfer.Plan, id []byte) []*indexlog.Partition {
	return findOverlapping(b.listPartitions(plan.TreeName, plan.Kind), id, getPartitionID)
}

// fillGaps returns the partitions of stored, with those of b that overlap none of them.
func (b *importBase) fillGaps(stored indexlog.Tree) []*indexlog.Partition {
	partitions := slices.Clone(stored.Partitions)
	for _, old := range b.listPartitions(stored.Name, stored.Kind) {
		if len(findOverlapping(stored.Partitions, old.ID, getPartitionID)) == 0 {
			partitions = append(partitions, old)
		}
	}
	slices.SortFunc(partitions, func(a, b *indexlog.Partition) int { return bytes.Compare(a.ID, b.ID) })
	return partitions
}

// differingSubtree is a subtree of the source that the base does not have whole.
type differingSubtree struct {
	id []byte
	// own has the leaves of the base that overlap it.
	own []indexlog.Leaf
	// followsPrevious means that no entry lies between it and the previous differing subtree.
	followsPrevious bool
}

// narrowDifference removes from the request of d what b has: whole partitions, then the groups of leaves and the leaves that
// are in the listings of source, then single entries. Each listing has at most transfer.MaxListedCount subtrees, unless source
// has much smaller leaves than the author of the manifest.
func (b *importBase) narrowDifference(d *chunkDifference, source ChunkSource) error {
	differing, err := b.comparePartitions(d)
	if err != nil {
		return err
	}
	maxParentLeafCount := maxPartitionStubCount
	for _, maxLeafCount := range []int{listedGroupLeafCount, 1} {
		var children []differingSubtree
		for parents := range slices.Chunk(differing, transfer.MaxListedCount/maxParentLeafCount) {
			if slices.ContainsFunc(parents, func(subtree differingSubtree) bool { return len(subtree.own) > 0 }) {
				if parents, err = d.compareListing(source, parents, byte(maxLeafCount)); err != nil {
					return err
				}
			}
			children = append(children, parents...)
		}
		differing, maxParentLeafCount = children, maxLeafCount
	}
	d.request.Ranges = listRanges(differing)
	slices.SortFunc(d.keptLeaves, func(a, b indexlog.Leaf) int { return bytes.Compare(a.ID, b.ID) })
	var stale []indexlog.Leaf
	for _, subtree := range differing {
		if len(subtree.own) > 0 && (len(stale) == 0 || !bytes.Equal(stale[len(stale)-1].ID, subtree.own[0].ID)) {
			stale = append(stale, subtree.own...)
		}
	}
	d.request.KnownEntries, err = b.readEntries(d.plan.Kind, stale)
	return err
}

func listRanges(differing []differingSubtree) (ranges []transfer.IDRange) {
	for _, subtree := range differing {
		if !subtree.followsPrevious || len(ranges) == 0 {
			ranges = append(ranges, transfer.IDRange{FirstID: subtree.id})
		}
		ranges[len(ranges)-1].LastID = subtree.id
	}
	return ranges
}

// comparePartitions keeps each subtree of the plan of d that partitions or leaves of b form, and returns the others.
func (b *importBase) comparePartitions(d *chunkDifference) (differing []differingSubtree, err error) {
	plan, leafCount := d.plan, 0
	for index, subtree := range plan.Subtrees {
		tree := indexlog.Tree{Partitions: b.findPartitions(plan, subtree.ID)}
		if !b.checksLeaves && len(tree.Partitions) > 0 && transfer.CombineDigests(plan.Kind, tree.ListSubtrees()).Hash == subtree.Hash {
			d.keptPartitions[index] = tree.Partitions
			continue
		}
		own, err := b.readLeaves(plan.Kind, tree.Partitions, subtree.ID, maxBaseLeafCount-leafCount)
		if err != nil {
			return nil, err
		}
		if len(own) > 0 && combineLeaves(plan.Kind, own).Hash == subtree.Hash {
			d.keptLeaves = append(d.keptLeaves, own...)
			continue
		}
		leafCount += len(own)
		differing = append(differing, differingSubtree{id: subtree.ID, own: own})
	}
	return differing, nil
}

// compareListing has source divide each of parents into subtrees of at most maxLeafCount leaves. It keeps those that the
// base has, and returns the others.
func (d *chunkDifference) compareListing(source ChunkSource, parents []differingSubtree, maxLeafCount byte) (differing []differingSubtree, err error) {
	listing, err := source.FetchListing(append([]byte{maxLeafCount}, transfer.Request{TreeName: d.plan.TreeName, Ranges: listRanges(parents)}.Encode()...))
	if err != nil {
		return nil, err
	}
	listed, err := transfer.ReadListing(listing)
	if err != nil {
		return nil, fmt.Errorf("%w: listing of tree %q: %w", engine.ErrInvalidChunk, d.plan.TreeName, err)
	}
	for _, parent := range parents {
		followsPrevious := false
		for _, next := range findOverlapping(listed, parent.id, func(next *transfer.ListedSubtree) []byte { return next.ID }) {
			// The source may have larger leaves than the author of the manifest.
			exceedsParent := record.GetIDLabel(next.ID).Bits < record.GetIDLabel(parent.id).Bits
			if exceedsParent {
				next.ID = parent.id
			}
			own := findOverlapping(parent.own, next.ID, getLeafID)
			isKept := !exceedsParent && len(own) > 0 && next.HasHash(combineLeaves(d.plan.Kind, own).Hash)
			if isKept {
				d.keptLeaves = append(d.keptLeaves, own...)
			} else {
				differing = append(differing, differingSubtree{next.ID, own, followsPrevious})
			}
			followsPrevious = !isKept
		}
	}
	return differing, nil
}

// readLeaves returns those leaves of partitions that overlap the subtree with id. It reads no partition after maxCount leaves.
func (b *importBase) readLeaves(kind trie.Kind, partitions []*indexlog.Partition, id []byte, maxCount int) (leaves []indexlog.Leaf, err error) {
	reader, decoder := takeLeafReader(), partitionDecoders.Get().(*indexlog.Decoder)
	defer reader.release()
	defer partitionDecoders.Put(decoder)
	var arena engine.Arena
	for index := 0; index < len(partitions) && len(leaves) < maxCount; index++ {
		var decoded []indexlog.Leaf
		contents, err := reader.records.ReadOnce(b.segments, partitions[index].Records)
		if errors.Is(err, engine.ErrCorrupt) {
			contents, err = readIndexRecords(partitions[index], b.readRecord, b.segments.RestoreRecord)
		}
		if err == nil {
			decoded, err = decoder.DecodeLeaves(partitions[index], contents)
		}
		if err != nil && !errors.Is(err, engine.ErrCorrupt) {
			return nil, err
		}
		for _, next := range findOverlapping(decoded, id, getLeafID) {
			next.ID, next.Delta = arena.Copy(next.ID), arena.Copy(next.Delta)
			leaves = append(leaves, next)
		}
	}
	if !b.checksLeaves {
		return leaves, nil
	}
	var intact []indexlog.Leaf
	err = b.visitIntact(kind, leaves, (*leaf.Decoder).DecodeEntries, func(saved *indexlog.Leaf, _ []trie.Leaf) { intact = append(intact, *saved) })
	return intact, err
}

func (b *importBase) readRecord(location segment.Location) ([]byte, error) {
	reader := takeLeafReader()
	defer reader.release()
	contents, err := reader.records.ReadOnce(b.segments, []segment.Location{location})
	if err != nil {
		return nil, err
	}
	return bytes.Clone(contents[0]), nil
}

// readEntries returns the entries of the first of leaves, as many as a request takes.
func (b *importBase) readEntries(kind trie.Kind, leaves []indexlog.Leaf) (known []trie.Leaf, err error) {
	var entryCount, byteCount uint64
	for index := range leaves {
		if entryCount+leaves[index].Count > transfer.MaxKnownEntryCount || byteCount+leaves[index].ByteCount > maxKnownEntryBytes {
			leaves = leaves[:index]
			break
		}
		entryCount += leaves[index].Count
		byteCount += leaves[index].ByteCount
	}
	known, arena := make([]trie.Leaf, 0, entryCount), engine.NewArena(int(byteCount))
	err = b.visitIntact(kind, leaves, (*leaf.Decoder).ReadEntries, func(_ *indexlog.Leaf, entries []trie.Leaf) {
		for _, entry := range entries {
			known = append(known, trie.Leaf{Key: arena.Copy(entry.Key), Value: arena.Copy(entry.Value)})
		}
	})
	return known, err
}

// visitIntact calls visit with the entries of each of leaves whose record has no damage.
func (b *importBase) visitIntact(kind trie.Kind, leaves []indexlog.Leaf, decode entryDecoder, visit func(*indexlog.Leaf, []trie.Leaf)) error {
	reader, decoder := takeLeafReader(), leafDecoders.Get().(*leaf.Decoder)
	defer reader.release()
	defer leafDecoders.Put(decoder)
	for batch := range slices.Chunk(leaves, segment.MaxBatchLength) {
		reader.locations = reader.locations[:0]
		for index := range batch {
			reader.locations = append(reader.locations, batch[index].Location)
		}
		contents, err := reader.records.ReadOnce(b.segments, reader.locations)
		if errors.Is(err, engine.ErrCorrupt) {
			err = nil
			for index := 0; len(batch) > 1 && index < len(batch) && err == nil; index++ {
				err = b.visitIntact(kind, batch[index:][:1], decode, visit)
			}
		}
		if err != nil {
			return err
		}
		var allocator node.HeapAllocator
		for index, content := range contents {
			if entries, err := decode(decoder, batch[index].NewStub(&allocator), content, kind); err == nil {
				visit(&batch[index], entries)
			}
		}
		runtime.KeepAlive(&allocator)
	}
	return nil
}
