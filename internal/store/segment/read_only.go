package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
)

// ReadOnlySet reads single records of a directory in NodeFormat. It takes no lock and changes no file, so a Set may be using
// or replacing the directory. A record with a valid checksum may then be another than expected, which the caller must detect.
type ReadOnlySet struct {
	set Set
	// State is that of the last commit.
	State []byte
}

// OpenReadOnly reads the manifest in directory. The result holds no open file.
func OpenReadOnly(fs vfs.FS, directory string) (*ReadOnlySet, error) {
	s := &ReadOnlySet{set: Set{fs: fs, directory: directory, format: NodeFormat, openedFormat: NodeFormat, logger: slog.New(slog.DiscardHandler)}}
	var err error
	if _, s.State, err = s.set.readManifest(); err == nil && s.set.openedFormat != NodeFormat {
		err = fmt.Errorf("%w: version is %d, expected %d", ErrUnknownVersion, s.set.openedFormat, NodeFormat)
	}
	return s, err
}

// ReadRecord returns the content of the record at location.
func (s *ReadOnlySet) ReadRecord(location Location) ([]byte, error) {
	handle, err := s.set.fs.Open(s.set.getPath(location.GetSegment()))
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	data := make([]byte, location.GetLength())
	count, err := handle.ReadAt(data, location.getOffset())
	if diskread.IsMediaError(err) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return parseFrame(data[:count])
}

// RestoreRecord is Set.RestoreRecord.
func (s *ReadOnlySet) RestoreRecord(ctx context.Context, location Location) ([]byte, error) {
	handle, err := s.set.fs.Open(s.set.getPath(location.GetSegment()))
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	return (&restorer{readAt: handle.ReadAt}).restoreRecord(ctx, location)
}
