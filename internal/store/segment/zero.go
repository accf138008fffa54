package segment

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CanBeZeroed reports whether ZeroRecords would accept r now.
func (r Record) CanBeZeroed() bool { return r.file.hasOneLink() }

// RetainSegment keeps the segment of record open, and its number taken, until release is called. It returns nil if a commit has removed
// that segment, after which record.Location may name another.
func (s *Set) RetainSegment(record Record) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if record.file.isRemoved {
		return nil
	}
	record.file.referenceCount++
	return func() { s.releaseFiles([]*file{record.file}) }
}

// ZeroRecords durably overwrites the content of records, which belong to one segment. No snapshot, view or manifest may use
// them. After a crash or an error, any part of them may remain, and the call can be repeated.
// It returns ErrMustRemove, and changes nothing, if the segment has a hard link in another directory, or its file was deleted.
func (s *Set) ZeroRecords(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	target := records[0].file
	for _, record := range records {
		if record.file != target {
			return fmt.Errorf("the record at %v is in another segment than that at %v", record.Location, records[0].Location)
		}
	}
	// Only a commit unlinks a segment, after which OpenReadWrite would create an empty one or open its successor.
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	return classifyError(s.use(func() error {
		if target.isRemoved {
			return nil
		}
		if !target.hasOneLink() {
			return fmt.Errorf("%w: segment %d has a second hard link, or was deleted", ErrMustRemove, target.number)
		}
		// This handle uses the kernel's cache, which permits writes of any alignment.
		handle, err := s.fs.OpenReadWrite(s.getPath(target.number), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		target.zeroMutex.Lock()
		defer target.zeroMutex.Unlock()
		return errors.Join(zeroFrames(handle, records), handle.Close())
	}))
}

// zeroFrames makes the markers durable first. A write of one byte is atomic, so each frame is intact or marked after any crash.
func zeroFrames(handle vfs.File, records []Record) error {
	for _, record := range records {
		if _, err := handle.WriteAt([]byte{zeroedMarker}, record.Location.getOffset()); err != nil {
			return err
		}
	}
	if err := handle.Sync(); err != nil {
		return err
	}
	for _, record := range records {
		frame := make([]byte, record.frameBytes)
		writeZeroedHeader(frame)
		if _, err := handle.WriteAt(frame, record.Location.getOffset()); err != nil {
			return err
		}
	}
	return handle.Sync()
}
