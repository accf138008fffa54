package slab

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// minHugePagesBytes is the limit of a Heap from which huge pages are worth their granularity.
const minHugePagesBytes = 256 << 20

// hugePageBytes is the alignment of each region.
const hugePageBytes = 2 << 20

// mapping provides the memory of slabs from outside the Go heap. The garbage collector would pace itself
// by their size, and zero each one again. The Heap's mutex guards it.
type mapping struct {
	usesHugePages bool
	regions       [][]byte
	// unused is the rest of the last region.
	unused []byte
	// prefaulted holds the next new slabs, about prefaultBytes of them, whose page faults happen in the background.
	// The first write to a huge page takes milliseconds, for which every read on the event loop would wait.
	prefaulted    [][]byte
	prefaultBytes int
	// prefaultMutex keeps two goroutines from zeroing the same huge page.
	prefaultMutex sync.Mutex
	// idle holds the slabs that the Heap has given back. The first releasedCount were returned to the kernel.
	idle          [][]byte
	releasedCount int
}

func newMapping(limitBytes int64) *mapping {
	if limitBytes < minHugePagesBytes {
		return &mapping{}
	}
	return &mapping{usesHugePages: true, prefaultBytes: int(min(limitBytes/256, 16<<20))}
}

func (m *mapping) takeSlab(slabBytes int) (memory []byte) {
	if last := len(m.idle) - 1; last >= 0 {
		memory, m.idle, m.releasedCount = m.idle[last], m.idle[:last], min(m.releasedCount, last)
		return memory
	}
	if m.prefaultBytes == 0 {
		return m.cutSlab(slabBytes)
	}
	for len(m.prefaulted)*slabBytes <= m.prefaultBytes {
		next := m.cutSlab(slabBytes)
		m.prefaulted = append(m.prefaulted, next)
		go func() {
			m.prefaultMutex.Lock()
			defer m.prefaultMutex.Unlock()
			prefault(next)
		}()
	}
	memory, m.prefaulted = m.prefaulted[0], m.prefaulted[1:]
	return memory
}

// cutSlab panics if the process has no address space left, as make does.
func (m *mapping) cutSlab(slabBytes int) (memory []byte) {
	const slabsPerRegion = 256
	if len(m.unused) == 0 {
		region, err := unix.Mmap(-1, 0, slabsPerRegion*slabBytes+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			panic(fmt.Sprintf("map %d bytes for trees: %v", slabsPerRegion*slabBytes, err))
		}
		m.regions = append(m.regions, region)
		m.unused = region[-GetAddress(&region[0])%hugePageBytes:][:slabsPerRegion*slabBytes]
		if m.usesHugePages {
			adviseHugePages(region)
		}
	}
	memory, m.unused = m.unused[:slabBytes:slabBytes], m.unused[slabBytes:]
	return memory
}

// releaseIdle returns idle slabs to the kernel until at most keptBytes remain. Each splits a huge page, which
// slows every later access to it.
func (m *mapping) releaseIdle(keptBytes int64) {
	for ; m.releasedCount < len(m.idle) && int64((len(m.idle)-m.releasedCount)*len(m.idle[0])) > keptBytes; m.releasedCount++ {
		releaseMemory(m.idle[m.releasedCount])
	}
}

func releaseMemory(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_DONTNEED) // It fails only for an invalid range.
}

func (m *mapping) unmap() {
	for _, region := range m.regions {
		_ = unix.Munmap(region)
	}
}
