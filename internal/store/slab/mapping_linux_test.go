package slab

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestNewSlabsAreResidentBeforeTheirFirstWrite(t *testing.T) {
	// synctest.Test returns once the goroutines that prefault have ended.
	const slabBytes = 2 << 20
	m := newMapping(4 << 30)
	defer m.unmap()
	for index := range 12 {
		var memory []byte
		synctest.Test(t, func(*testing.T) { memory = m.takeSlab(slabBytes) })
		residency := make([]byte, slabBytes/os.Getpagesize())
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), slabBytes, uintptr(unsafe.Pointer(&residency[0])))
		if page := slices.Index(residency, 0); errno != 0 || page >= 0 {
			t.Fatalf("page %d of slab %d is not resident, with errno %d", page, index, errno)
		}
	}
}
