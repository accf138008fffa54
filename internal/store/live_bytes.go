package store

import (
	"context"
	"encoding/binary"
)

// sampledStateBytes is a sample with hundreds of inner pages for each segment of a store of 30 GB, and dozens at 600 GB.
const sampledStateBytes = 2 << 30

// measureLiveBytes returns about the size of the records that the latest tree refers to, by segment. Of the
// lowest inner pages that are not in memory, it reads a sample, which spans at most sampleBytes of keys and values.
func (s *Store) measureLiveBytes(ctx context.Context, sampleBytes uint64) (map[uint32]int64, error) {
	sampleDivisor := uint32(1 + s.Latest().getTotalSummary().byteCount/sampleBytes)
	var byteCounts []int64
	addRecord := func(target link, weight int64) {
		if location := target.getLocation(); target.isOnDisk() {
			if missingCount := int(location.GetSegment()) + 1 - len(byteCounts); missingCount > 0 {
				byteCounts = append(byteCounts, make([]int64, missingCount)...)
			}
			byteCounts[location.GetSegment()] += weight * int64(location.GetLength())
		}
	}
	w := walk{bypassesCache: true, shouldLoad: func(parent *page, index int) bool {
		height := parent.getSlot(index).childHeight
		return height > minInnerHeight || height == minInnerHeight && binary.LittleEndian.Uint32(parent.getItemHash(index)[:])%sampleDivisor == 0
	}, visit: func(parent *page, index int, child *page) error {
		if isSampled := parent.height == minInnerHeight && parent.slabNumber == 0; isSampled {
			addRecord(parent.getLink(index), int64(sampleDivisor))
		} else if child == nil {
			addRecord(parent.getLink(index), 1)
		} else if base := link(child.base.Load()); base.isDelta() {
			addRecord(base, 1)
			addRecord(link(child.delta.Load()), 1)
		} else {
			addRecord(base, 1)
		}
		return ctx.Err()
	}}
	var position sweepPosition
	for isFinished := false; !isFinished; {
		var err error
		if isFinished, err = s.advanceSweep(&position, &w); err != nil {
			return nil, err
		}
	}
	result := map[uint32]int64{}
	for number, byteCount := range byteCounts {
		result[uint32(number)] = byteCount
	}
	return result, nil
}
