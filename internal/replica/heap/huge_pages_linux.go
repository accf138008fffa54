package heap

import "golang.org/x/sys/unix"

func adviseHugePages(region []byte) error { return unix.Madvise(region, unix.MADV_HUGEPAGE) }
