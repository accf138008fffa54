// Package heap prepares the Go heap for gigabytes of pages that are read at random.
package heap

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// LargeBytes is the size of live data from which this package's functions are worth their cost.
const LargeBytes = 1 << 30

const (
	// prefaultChunkBytes is the size of each allocation of Prefault.
	prefaultChunkBytes = 8 << 20
	// prefaultShare is the share of the headroom that Prefault maps.
	prefaultShare = 0.9
	// maxGoalFactor bounds the goal, as a multiple of the live data.
	maxGoalFactor = 4
)

// UseHugePages asks the kernel to back the next byteCount bytes of the heap with transparent huge
// pages, which the Go runtime never requests. Call it once, at startup.
//
// The advice belongs to a mapping, and the runtime maps its heap as it grows. So this grows the heap
// by one allocation that is never touched, and frees it; later allocations reuse its addresses.
func UseHugePages(byteCount int64) error {
	err := adviseHugePages(make([]byte, byteCount))
	debug.FreeOSMemory()
	if err != nil {
		return fmt.Errorf("advise huge pages for %d bytes: %w", byteCount, err)
	}
	return nil
}

// heapSizes holds the bytes that the last collection marked and those at which the next should end,
// and the totals of allocated bytes and of collections.
type heapSizes struct{ live, goal, allocatedTotal, cycleCount int64 }

func readSizes() heapSizes {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	live := samples[0].Value.Uint64()
	// With the collector off, the goal has no bound.
	goal := min(samples[1].Value.Uint64(), maxGoalFactor*live)
	return heapSizes{int64(live), int64(goal), int64(samples[2].Value.Uint64()), int64(samples[3].Value.Uint64())}
}

// getTrigger returns the size at which this share of the headroom is used.
func (s heapSizes) getTrigger(share float64) int64 {
	return s.live + int64(share*float64(s.goal-s.live))
}

// Prefault grows the heap to the size that traffic would give it. The first write to a page costs a
// page fault, which takes up to 70 µs in a virtual machine whose host maps memory on demand, and each
// block allocates thousands of pages.
func Prefault(ctx context.Context) {
	runtime.GC() // It sets the goal from the current live data.
	sizes, workerCount := readSizes(), max(1, runtime.GOMAXPROCS(0)/2)
	// The chunks stay referenced, or a collection would let a later one reuse the pages of an earlier one.
	chunks := make([][]byte, max(0, sizes.getTrigger(prefaultShare)-sizes.live)/prefaultChunkBytes)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < len(chunks) && ctx.Err() == nil; index += workerCount {
				chunks[index] = make([]byte, prefaultChunkBytes)
				for offset := 0; offset < prefaultChunkBytes; offset += os.Getpagesize() {
					chunks[index][offset] = 1
				}
			}
		})
	}
	workers.Wait()
	// The runtime retains as much memory as was in use when its last collection began to sweep.
	runtime.GC()
}
