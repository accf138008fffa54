package segment

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache selects direct I/O. After an error, the file uses the kernel's cache.
func bypassCache(handle vfs.File) error {
	fd := handle.Fd()
	if fd == vfs.InvalidFd {
		return nil
	}
	// Each read would check the access time. Only the file's owner may turn that off.
	_, err := unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	if errors.Is(err, unix.EPERM) {
		_, err = unix.FcntlInt(fd, unix.F_SETFL, unix.O_DIRECT)
	}
	return os.NewSyscallError("fcntl", err)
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
