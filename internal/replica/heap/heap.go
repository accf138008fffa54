// Package heap prepares the Go heap for gigabytes of pages that are read at random.
package heap

import (
	"fmt"
	"runtime/debug"
)

// LargeBytes is the size of a heap from which huge pages are worth their cost.
const LargeBytes = 1 << 30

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
