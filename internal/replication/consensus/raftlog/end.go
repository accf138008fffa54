package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"github.com/proofjoin/proofjoin/internal/replication/slotfile"
)

// endFileName names the file that holds the number and the length of the newest segment. It is written after
// each record is durable, and before the record counts as written. So a log that ends earlier has lost data, and
// whatever follows that end may be a torn write.
const endFileName = "end"

var endFormat = slotfile.Format{Version: 1, RecordBytes: 16}

func (l *Log) encodeEnd() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.segment), uint64(l.length))
}

// openEndFile compares the loaded segments with the end file, and leaves that open. newestVersion is the
// format of the newest segment, or 0 if there is none.
func (l *Log) openEndFile(newestVersion byte) error {
	path := l.fileSystem.PathJoin(l.directory, endFileName)
	openFile := slotfile.Open
	if l.isReadOnly {
		openFile = slotfile.OpenReadOnly
	}
	file, end, err := openFile(l.fileSystem, path, endFormat)
	if errors.Is(err, fs.ErrNotExist) && newestVersion < endFileVersion {
		if l.isReadOnly {
			return nil
		}
		if err := slotfile.Create(l.fileSystem, path, endFormat, l.encodeEnd()); err != nil {
			return err
		}
		file, end, err = slotfile.Open(l.fileSystem, path, endFormat)
	}
	l.endFile = file
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%w: %s is missing", ErrCorrupt, path)
	case errors.Is(err, slotfile.ErrUnknownVersion):
		return fmt.Errorf("%w: %w", ErrUnknownVersion, err)
	case err != nil:
		return err
	case end == nil && file.ReadError != nil:
		return fmt.Errorf("%w: %s: %w", ErrCorrupt, path, file.ReadError)
	case end == nil:
		return fmt.Errorf("%w: %s has no valid record", ErrCorrupt, path)
	// A segment of an older format never grows once the end file exists.
	case bytes.Compare(l.encodeEnd(), end) < 0, newestVersion < endFileVersion && !bytes.Equal(l.encodeEnd(), end):
		return fmt.Errorf("%w: the valid records end at offset %d of segment %x, expected offset %d of segment %x",
			ErrCorrupt, l.length, l.segment, binary.BigEndian.Uint64(end[8:]), binary.BigEndian.Uint64(end))
	}
	return nil
}

// writeEnd records the current end of the log, which must be durable.
func (l *Log) writeEnd() error {
	if err := l.endFile.Write(l.encodeEnd()); err != nil {
		return fmt.Errorf("write the end of the raft log: %w", err)
	}
	return nil
}
