package segment

import (
	"cmp"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache selects direct I/O, and returns the unit of a read, which divides alignment. After an error, the unit is
// still valid and the file uses the kernel's cache.
func bypassCache(handle vfs.File) (readUnit int64, err error) {
	fd := handle.Fd()
	if fd == vfs.InvalidFd {
		return alignment, nil
	}
	_, err = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	if err == nil {
		// Each read would check the access time. Only the file's owner may turn that off.
		_, _ = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	}
	// Whole sectors of 4 KiB would nearly triple the bytes of a usual record. Older kernels leave both fields 0.
	var status unix.Statx_t
	_ = unix.Statx(int(fd), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	return min(cmp.Or(int64(max(status.Dio_offset_align, status.Dio_mem_align)), alignment), alignment), os.NewSyscallError("fcntl", err)
}

// preallocate extends the file to length with allocated zeros. vfs.File.Preallocate keeps the size, so appends would still extend it.
func preallocate(handle vfs.File, length int64) error {
	if handle.Fd() == vfs.InvalidFd {
		return nil
	}
	return os.NewSyscallError("fallocate", unix.Fallocate(int(handle.Fd()), 0, 0, length))
}

// adviseHugePages asks for transparent huge pages, which a kernel may refuse.
func adviseHugePages(region []byte) { _ = unix.Madvise(region, unix.MADV_HUGEPAGE) }
