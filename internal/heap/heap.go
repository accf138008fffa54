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

// heapSizes holds the bytes that the last collection marked, those of all objects now, and those at
// which the next collection should end.
type heapSizes struct{ live, allocated, goal int64 }

func readSizes() heapSizes {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	live := samples[0].Value.Uint64()
	// With the collector off, the goal has no bound.
	return heapSizes{int64(live), int64(samples[1].Value.Uint64()), int64(min(samples[2].Value.Uint64(), maxGoalFactor*live))}
}

// getEarlyTrigger returns the size at which CollectEarly starts a collection.
func (s heapSizes) getEarlyTrigger() int64 { return s.goal - (s.goal-s.live)/reserveDivisor }

// Prefault grows the heap to the size that traffic would give it. The first write to a page costs a
// page fault, which takes up to 70 µs in a virtual machine whose host maps memory on demand, and each
// block allocates thousands of pages.
func Prefault(ctx context.Context) {
	runtime.GC() // It sets the goal from the current live data.
	sizes, workerCount := readSizes(), max(1, runtime.GOMAXPROCS(0)/2)
	chunkCount := (sizes.getEarlyTrigger() - sizes.live) / prefaultChunkBytes / int64(workerCount)
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for remaining := chunkCount; remaining > 0 && ctx.Err() == nil; remaining-- {
				chunk := make([]byte, prefaultChunkBytes)
				for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
					chunk[offset] = 1
				}
				runtime.KeepAlive(chunk)
			}
		})
	}
	workers.Wait()
	// The runtime retains what was in use at its last collection, and releases the rest. So exactly one
	// collection must follow: unless CollectEarly has just run it, this one.
	if readSizes().allocated > (sizes.live+sizes.goal)/2 {
		runtime.GC()
	}
}
