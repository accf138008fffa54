package slab

import "golang.org/x/sys/unix"

// adviseHugePages asks for transparent huge pages, which a kernel may refuse.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
