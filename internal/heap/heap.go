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
	// maxPrefaultFactor bounds the total of those allocations, as a multiple of the live data.
	maxPrefaultFactor = 3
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

// Prefault grows the heap to the size at which the next garbage collection starts, as traffic would.
// The first write to a page costs a page fault, which takes up to 70 µs in a virtual machine whose
// host maps memory on demand, and each block allocates thousands of pages.
func Prefault(ctx context.Context) {
	runtime.GC() // It sets the heap goal from the current live data.
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	freeBytes := int64(samples[0].Value.Uint64()) - int64(samples[1].Value.Uint64())
	workerCount := max(1, runtime.GOMAXPROCS(0)/2)
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			// With the collector off, the goal has no bound.
			for range min(freeBytes, maxPrefaultFactor*int64(samples[1].Value.Uint64())) / prefaultChunkBytes / int64(workerCount) {
				if ctx.Err() != nil {
					return
				}
				chunk := make([]byte, prefaultChunkBytes)
				for offset := 0; offset < len(chunk); offset += os.Getpagesize() {
					chunk[offset] = 1
				}
				runtime.KeepAlive(chunk)
			}
		})
	}
	// The runtime keeps as much memory as was in use at its last collection, so none is forced here.
	workers.Wait()
}
