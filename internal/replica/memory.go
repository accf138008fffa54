package replica

import "github.com/proofjoin/proofjoin/internal/replica/config"

// maxBaseBytes is what a replica needs whatever its cache: the buffers of a few blocks, goroutine stacks
// and the runtime. A small setting reserves three eighths of itself instead.
const maxBaseBytes = 256 << 20

// memoryShares divides config.Settings.Memory.
type memoryShares struct {
	// cacheBytes bounds all pages, and windowBytes those among them that only old roots retain.
	cacheBytes, windowBytes int64
}

// divideMemory leaves the store what the base and the client API do not take. Garbage uses the share
// of the client API while that is idle, and the collector runs more often when it is not.
func divideMemory(settings config.Settings) memoryShares {
	const windowDivisor = 24
	memory := int64(settings.Memory)
	cacheBytes := max(memory-min(memory*3/8, maxBaseBytes)-settings.GetServerBytes(), memory/8)
	return memoryShares{cacheBytes: cacheBytes, windowBytes: cacheBytes / windowDivisor}
}
