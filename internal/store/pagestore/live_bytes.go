package pagestore

import (
	"context"
	"encoding/binary"

	"github.com/proofjoin/proofjoin/internal/verify/trie"
)

// sampledStateBytes is a sample with hundreds of inner pages for each segment of a store of 30 GB, and dozens at 600 GB.
const sampledStateBytes = 2 << 30

// measureLiveBytes returns about the size of the records that the latest tree refers to, by segment. Of the
// lowest inner pages that are not in memory, it reads a sample, which spans at most sampleBytes of keys and values.
func (s *Store) measureLiveBytes(ctx context.Context, sampleBytes uint64) (map[uint32]int64, error) {
	sampleDivisor := uint32(1 + s.Latest().getTotalSummary().byteCount/sampleBytes)
	shouldLoad := func(parent *page, index int) bool {
		height := parent.getSlot(index).childHeight
		return height > minInnerHeight || height == minInnerHeight && binary.LittleEndian.Uint32(parent.getItemHash(index)[:])%sampleDivisor == 0
	}
	counters := make(chan liveByteCounter, maxTaskCount)
	for range maxTaskCount {
		counters <- nil
	}
	err := s.visitTrees(ctx, func() bool { return true }, func(tree Tree, r trie.Range) (bool, error) {
		counter := <-counters
		defer func() { counters <- counter }()
		tree.caching = cacheNever
		w := walk{tree: tree, shouldLoad: shouldLoad, visit: func(parent *page, index int, child *page) error {
			if isSampled := parent.height == minInnerHeight && parent.slabNumber == 0; isSampled {
				counter.addRecord(parent.getLink(index), int64(sampleDivisor))
			} else if child == nil {
				counter.addRecord(parent.getLink(index), 1)
			} else if base := link(child.base.Load()); base.isDelta() {
				counter.addRecord(base, 1)
				counter.addRecord(link(child.delta.Load()), 1)
			} else {
				counter.addRecord(base, 1)
			}
			return nil
		}}
		return true, w.visitAll(r)
	})
	result := map[uint32]int64{}
	for range maxTaskCount {
		for number, byteCount := range <-counters {
			result[uint32(number)] += byteCount
		}
	}
	return result, err
}

// liveByteCounter is indexed by segment number.
type liveByteCounter []int64

func (c *liveByteCounter) addRecord(target link, weight int64) {
	if location := target.getLocation(); target.isOnDisk() {
		if missingCount := int(location.GetSegment()) + 1 - len(*c); missingCount > 0 {
			*c = append(*c, make([]int64, missingCount)...)
		}
		(*c)[location.GetSegment()] += weight * int64(location.GetLength())
	}
}
