package replica

import (
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reserveFileName belongs to neither a store nor a log, so the replacement of one leaves that file.
const reserveFileName = "reserve"

// reserveFile is a file without content, which keeps disk space from all other writers. Nothing depends on it while the disk has room,
// so resize ignores errors. Calls of resize must not be concurrent.
type reserveFile struct{ directory string }

func (f reserveFile) getPath() string { return filepath.Join(f.directory, reserveFileName) }

func (f reserveFile) getBytes() int64 {
	info, err := os.Stat(f.getPath())
	if err != nil {
		return 0
	}
	return info.Size()
}

// resize brings the file as near to targetBytes as half of the free space allows. It deletes the file for 0.
func (f reserveFile) resize(targetBytes int64) {
	const pageBytes = 4 << 10
	switch currentBytes := f.getBytes(); {
	case targetBytes == 0:
		_ = os.Remove(f.getPath())
	case targetBytes < currentBytes:
		_ = os.Truncate(f.getPath(), targetBytes)
	case targetBytes > currentBytes:
		usage, err := vfs.Default.GetDiskUsage(f.directory)
		if addedBytes := min(targetBytes-currentBytes, int64(usage.AvailBytes/2)) / pageBytes * pageBytes; err == nil && addedBytes > 0 {
			_ = f.allocate(currentBytes + addedBytes)
		}
	}
}

// allocate extends the file to byteCount, whatever that leaves free.
func (f reserveFile) allocate(byteCount int64) error {
	file, err := vfs.Default.OpenReadWrite(f.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Preallocate(0, byteCount); err != nil { // It keeps the length.
		return err
	}
	return os.Truncate(f.getPath(), byteCount)
}
