package slab

import "sync"

// SpinMutex is a mutex that is held for microseconds. A sync.Mutex spins only while a processor is idle, so under load each
// collision parks a goroutine, which then waits for milliseconds behind all that are runnable. See journal/memory-loan.md.
type SpinMutex struct{ sync.Mutex }

// maxSpinCount attempts take about 10 µs.
const maxSpinCount = 8 << 10

// Lock is that of sync.Mutex.
func (m *SpinMutex) Lock() {
	for range maxSpinCount {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
