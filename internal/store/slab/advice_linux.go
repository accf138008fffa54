package slab

import "golang.org/x/sys/unix"

// adviseHugePages asks for transparent huge pages, which a kernel may refuse.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }

// prefault makes memory resident and leaves its content as it is. A kernel before 5.14 refuses.
func prefault(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }
