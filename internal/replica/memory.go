package replica

import "github.com/proofjoin/proofjoin/internal/replica/config"

// maxBaseBytes is what a replica needs whatever its cache: the pages and buffers of a few blocks,
// goroutine stacks and the runtime. A small setting reserves half of itself instead.
const maxBaseBytes = 256 << 20

// memoryShares divides config.Settings.Memory. The rest is for the block cache, pages that wait to be
// freed, and garbage.
type memoryShares struct {
	// cacheBytes and kernelCacheBytes are the fields of storage.Options.
	cacheBytes, kernelCacheBytes int64
	// windowBytes bounds the pages that only old roots retain.
	windowBytes int64
}

func divideMemory(setting config.ByteSize) memoryShares {
	memory, total := int64(setting), int64(config.GetTotalMemory())
	return memoryShares{cacheBytes: (memory - min(memory/2, maxBaseBytes)) * 2 / 3, kernelCacheBytes: min(total, max(1, total-memory)), windowBytes: memory / 16}
}
