package pagestore

import (
	"fmt"
	"math"

	"github.com/proofjoin/proofjoin/internal/store/record"
	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// pageLimits bounds the size of a page. leafItemCount also bounds a group, and innerItemCount a bucket.
// leafBytes bounds the keys and values of a leaf that has more than one entry.
type pageLimits struct {
	leafItemCount, leafBytes, innerItemCount int
}

func (l pageLimits) getMaxBucketEntryCount() int { return l.leafItemCount * l.innerItemCount }

// countSubtree returns the length of the longest prefix of items that is a whole subtree of at most
// maxCount items and, unless they belong to an inner page, leafBytes. leftBit is the crit bit before items.
func (l pageLimits) countSubtree(height uint16, items []item, leftBit int16, maxCount int) int {
	getBytes := func(index int) int {
		switch height {
		case leafHeight:
			return len(items[index].data)
		case bucketHeight:
			return int(items[index].getSummary().byteCount)
		default:
			return 0
		}
	}
	count, rootBit, remainingBytes := 1, int16(math.MaxInt16), l.leafBytes-getBytes(0)
	for index := 1; index < min(len(items), maxCount); index++ {
		rootBit = min(rootBit, items[index-1].bit)
		if remainingBytes -= getBytes(index); rootBit <= leftBit || remainingBytes < 0 {
			break
		}
		if items[index].bit < rootBit {
			count = index + 1
		}
	}
	return count
}

// packFunction packs a prefix of the linked items, which leftBit precedes, and returns its length. It
// appends at most that many items to output, which may share its memory with items.
type packFunction func(output, items []item, leftBit int16) (_ []item, count int, err error)

func packAll(output, items []item, leftBit int16, pack packFunction) (_ []item, err error) {
	for count := 0; len(items) > 0 && err == nil; items = items[count:] {
		if output, count, err = pack(output, items, leftBit); err == nil {
			leftBit = output[len(output)-1].bit
		}
	}
	return output, err
}

// packer cuts sorted items into groups and pages. The items that it returns are linked on their right.
type packer struct {
	kind      trie.Kind
	limits    pageLimits
	allocator pageAllocator
	// ahead is nil outside a commit.
	ahead *lookahead
	// version is that of the pages built.
	version uint32
	// scratch holds the data of the items, until reset.
	scratch arena
	// growth is the size of the pages built, less what the caller subtracts.
	growth pageSizes

	// unusedExpansions lists those of the groups that have become leaf pages.
	unusedExpansions []*page

	entries, groups []item
	reader          record.Reader
	packed          []byte
}

func (k *packer) reset() {
	clear(k.entries[:cap(k.entries)])
	clear(k.groups[:cap(k.groups)])
	k.scratch.Reset()
	k.reader.Reset(nil)
	k.reader.Payload, k.growth, k.unusedExpansions = nil, pageSizes{}, k.unusedExpansions[:0]
}

// getPackFunction returns the function that packs the items of a page with this height into pages.
func (k *packer) getPackFunction(height uint16) packFunction {
	return func(output, items []item, leftBit int16) ([]item, int, error) {
		if height == leafHeight {
			return k.packLeaves(output, items, leftBit)
		}
		return k.packChildren(height, output, items, leftBit)
	}
}

// packLeaves packs entries into a leaf page or, if they are short, into buckets.
func (k *packer) packLeaves(output, entries []item, leftBit int16) (_ []item, count int, err error) {
	if count = k.limits.countSubtree(leafHeight, entries, leftBit, k.limits.getMaxBucketEntryCount()); count <= k.limits.leafItemCount {
		return append(output, k.newPage(leafHeight, entries[:count])), count, nil
	}
	if k.groups, err = packAll(k.groups[:0], entries[:count], leftBit, k.packGroup); err == nil {
		output, err = packAll(output, k.groups, leftBit, k.getPackFunction(bucketHeight))
	}
	return output, count, err
}

// packChildren packs children into a page. One that would be alone moves up instead, a group as a leaf page.
func (k *packer) packChildren(height uint16, output, children []item, leftBit int16) (_ []item, count int, err error) {
	if count = k.limits.countSubtree(height, children, leftBit, k.limits.innerItemCount); count > 1 {
		return append(output, k.newPage(height, children[:count])), count, nil
	}
	lone := children[0]
	if height == bucketHeight {
		if k.entries, err = k.unpackGroup(k.entries[:0], lone.getValue(), lone.changes); err == nil {
			err = linkItems(leafHeight, k.entries)
		}
		if err != nil {
			return output, 1, err
		}
		if expanded := lone.child.getPage(); expanded != nil {
			k.unusedExpansions = append(k.unusedExpansions, expanded)
		}
		k.entries[len(k.entries)-1].bit = lone.bit
		lone = k.newPage(leafHeight, k.entries)
	}
	lone.changed = true
	return append(output, lone), 1, nil
}

// packGroup packs entries into a group.
func (k *packer) packGroup(output, entries []item, leftBit int16) ([]item, int, error) {
	count := k.limits.countSubtree(leafHeight, entries, leftBit, k.limits.leafItemCount)
	return append(output, k.newGroup(entries[:count])), count, nil
}

func (k *packer) newGroup(entries []item) item {
	digest := hashItems(k.kind, leafHeight, entries, k.ahead)
	return k.newHashedGroup(entries, &digest)
}

// newHashedGroup requires linked entries.
func (k *packer) newHashedGroup(entries []item, digest *trie.Digest) item {
	total, last := summary{Aggregate: digest.Aggregate}, &entries[len(entries)-1]
	var changes uint32
	list, sharedLength := k.packed[:0], 0
	for index := range entries {
		entry := &entries[index]
		list, sharedLength = record.AppendItem(list, sharedLength, entry.getKey(), entry.getValue()), int(entry.bit>>3)
		total.byteCount, changes = total.byteCount+uint64(len(entry.data)), changes|min(entry.changes, 1)<<index
	}
	var buffer [128]byte
	id := record.AppendID(buffer[:0], last.getKey(), countSharedBits(entries[0].getKey(), last.getKey()))
	group := k.scratch.newChildItem(k.kind, id, leafHeight, &digest.Hash, total, list)
	group.changes, group.bit, k.packed = changes, last.bit, list
	return group
}

// unpackGroup appends the entries of the group with this value and these changes. They are not linked.
func (k *packer) unpackGroup(entries []item, value []byte, changes uint32) ([]item, error) {
	start := len(entries)
	for k.reader.Reset(getPackedEntries(value)); len(entries) < start+maxItemCount && k.reader.Next(); changes >>= 1 {
		entry := k.scratch.newEntryItem(k.reader.Key, k.reader.Payload)
		entry.changes = allChanges * (changes & 1)
		entries = append(entries, entry)
	}
	if len(entries) == start {
		k.reader.Failf("no entry")
	}
	if err := k.reader.Finish(); err != nil {
		return entries, fmt.Errorf("%w: group: %w", ErrCorrupt, err)
	}
	return entries, nil
}

// newPage returns the item of a new page that holds items.
func (k *packer) newPage(height uint16, items []item) item {
	p, hash := buildPage(k.allocator, k.kind, height, items, k.ahead)
	result := k.adoptPage(p, &hash, p.summarize(k.kind, 0, len(items)))
	result.bit = items[len(items)-1].bit
	return result
}

func (k *packer) adoptPage(p *page, hash *trie.Hash, total summary) item {
	p.version = k.version
	p.initializeUsage(usedFlag)
	k.growth.addPage(p, 1)
	return k.scratch.newSummarizedItem(k.kind, p, hash, total)
}
