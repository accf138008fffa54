package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// diskFullDelay is the pause after a write that found no free space.
const diskFullDelay = 200 * time.Millisecond

// checkManifestSpace returns ErrDiskFull if there is no room beside directory for a manifest of tableCount
// tables. A Loader must not wait for space, because its caller may be the one that can free it.
func checkManifestSpace(f vfs.FS, directory string, tableCount int) error {
	const baseBytes, bytesPerTable = 256 << 10, 512
	path := directory + ".space-check"
	file, err := f.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, baseBytes+tableCount*bytesPerTable))
		err = errors.Join(err, file.Close(), f.Remove(path))
	}
	if isDiskFull(err) {
		return fmt.Errorf("create store: %w", classifyError(err))
	}
	return nil // Pebble creates a missing parent directory, and reports any other cause.
}

// manifestFS makes the writes to Pebble's manifest, and to the marker file that names it, wait for
// free space. Pebble treats their failure as fatal. Reads continue meanwhile, but a checkpoint and
// Close wait too.
type manifestFS struct {
	vfs.FS
	logger *slog.Logger
}

// retryWhileFull repeats write while it fails for lack of space.
func (f manifestFS) retryWhileFull(name string, write func() error) error {
	for attempt := 0; ; attempt++ {
		err := write()
		if !isDiskFull(err) {
			return err
		}
		if attempt == 0 {
			f.logger.Error("storage waits for free disk space", "path", name, "error", err)
		}
		time.Sleep(diskFullDelay)
	}
}

// Create implements vfs.FS.
func (f manifestFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if !strings.Contains(f.PathBase(name), "MANIFEST") {
		return f.FS.Create(name, category)
	}
	err = f.retryWhileFull(name, func() (err error) {
		file, err = f.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return manifestFile{file, f, name}, nil
}

type manifestFile struct {
	vfs.File
	fs   manifestFS
	name string
}

// Write implements vfs.File.
func (f manifestFile) Write(data []byte) (total int, err error) {
	err = f.fs.retryWhileFull(f.name, func() error {
		count, err := f.File.Write(data[total:])
		total += count
		return err
	})
	return total, err
}
