package store

import (
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxKernelCacheDivisor makes reads direct when the kernel can cache less than half of the tables.
// A miss of that cache costs several times the CPU time of a direct read (journal/disk-reads.md).
const maxKernelCacheDivisor = 2

// tableFS opens tables for direct reads while they are too large for the kernel's page cache.
type tableFS struct {
	vfs.FS
	logger *slog.Logger
	// kernelCacheBytes is Options.KernelCacheBytes.
	kernelCacheBytes int64
	isDirect         atomic.Bool
	// reader is nil until the first direct read, and if the system has no direct reads.
	reader              *directReader
	startOnce, warnOnce sync.Once
}

// setStoreBytes selects the kind of reads for the tables that are opened later.
func (f *tableFS) setStoreBytes(byteCount int64) {
	f.isDirect.Store(f.kernelCacheBytes > 0 && byteCount/maxKernelCacheDivisor > f.kernelCacheBytes)
}

// usesKernelCache reports whether the kernel is known to cache most of the tables.
func (f *tableFS) usesKernelCache() bool { return f.kernelCacheBytes > 0 && !f.isDirect.Load() }

// measureDirectory returns the size of the files in directory, which may not exist.
func measureDirectory(f vfs.FS, directory string) (byteCount int64) {
	names, _ := f.List(directory)
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(directory, name)); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// Open implements vfs.FS.
func (f *tableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	// Pebble passes an option when it opens a table of the database, which it reads only with ReadAt.
	if err != nil || len(options) == 0 || !strings.HasSuffix(name, ".sst") || !f.isDirect.Load() {
		return file, err
	}
	if f.startOnce.Do(func() { f.reader, err = newDirectReader() }); f.reader != nil {
		var direct vfs.File
		if direct, err = f.reader.wrapFile(file, slices.Contains(options, vfs.SequentialReadsOption)); err == nil {
			return direct, nil
		}
	}
	if err != nil {
		f.warnOnce.Do(func() { f.logger.Warn("storage cannot use direct reads", "path", name, "error", err) })
	}
	return file, nil
}

// close requires that all files are closed.
func (f *tableFS) close() error {
	if f.reader == nil {
		return nil
	}
	return f.reader.close()
}
