// Package stack sizes the stacks of goroutines.
package stack

// frameBytes makes the runtime choose a stack of 16 KiB, which is the largest that each processor caches.
const frameBytes = 8 << 10

// Reserve grows the stack of a new goroutine that will prove or load leaves. The runtime would otherwise double it several times,
// and each copy of a deep stack adjusts all its frames. See journal/disk-write-cpu.md.
func Reserve() { useFrame(0) }

// useFrame has a large frame, which it does not touch for index 0.
//
//go:noinline
func useFrame(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [frameBytes]byte
	return frame[index]
}
