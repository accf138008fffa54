package statesync

import (
	"maps"
	"slices"
	"sync"
)

// chunkTracker records which chunks are requested and which are stored. It is safe for concurrent use.
type chunkTracker struct {
	mutex sync.Mutex
	// pendingSources has the last source of each chunk that is requested and not stored.
	pendingSources map[int]uint32
	isStored       []bool
}

func newChunkTracker(chunkCount int) *chunkTracker {
	return &chunkTracker{pendingSources: map[int]uint32{}, isStored: make([]bool, chunkCount)}
}

// assignChunk records that source is asked for the chunk at index. It returns false if that chunk is stored.
func (t *chunkTracker) assignChunk(index int, source uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isStored[index] {
		t.pendingSources[index] = source
	}
	return !t.isStored[index]
}

// findChunkToHedge returns the first pending chunk, unless source has a pending chunk itself.
func (t *chunkTracker) findChunkToHedge(source uint32) (index int, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pendingSources) == 0 || slices.Contains(slices.Collect(maps.Values(t.pendingSources)), source) {
		return 0, false
	}
	return slices.Min(slices.Collect(maps.Keys(t.pendingSources))), true
}

// markStored returns false if the chunk at index was stored before.
func (t *chunkTracker) markStored(index int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	wasStored := t.isStored[index]
	t.isStored[index] = true
	delete(t.pendingSources, index)
	return !wasStored
}
