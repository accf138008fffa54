package injector

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/tests/faults/traffic"
)

const memoryPollInterval = 50 * time.Millisecond

// measurePeakMemory samples the replicas' memory for the round's fault, until stop is called.
func (r *round) measurePeakMemory() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	processes, result := slices.Clone(r.cluster.Replicas), make(chan int64)
	go func() {
		var peak int64
		for traffic.Sleep(ctx, memoryPollInterval) {
			for _, process := range processes {
				peak = max(peak, readAnonymousMemory(process.PID()))
			}
		}
		result <- peak
	}()
	return func() {
		cancel()
		r.fault.PeakMemory, r.fault.MemorySetting = <-result, int64(r.Settings.Memory)
	}
}

// readAnonymousMemory returns the resident bytes of a process that no file backs, or 0 if it has exited.
func readAnonymousMemory(pid int) int64 {
	content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var totalPages, residentPages, filePages int64
	if _, err := fmt.Sscan(string(content), &totalPages, &residentPages, &filePages); err != nil {
		return 0
	}
	return (residentPages - filePages) * int64(os.Getpagesize())
}
