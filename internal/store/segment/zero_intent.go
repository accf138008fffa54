package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// zeroIntentSuffix follows the name of a segment in that of its zeroIntent.
const zeroIntentSuffix = ".zeroing"

// zeroIntent is all that one call of ZeroRecords writes. Zeroing changes more sectors of a stripe than its parity restores, so a stripe that
// is partly zeroed matches neither its old nor its new parity. The intent is therefore durable first, in a file beside the segment.
// Open applies it again, and until that succeeds a restorer reads the segment as if it had been. It has no byte of the records.
//
// The file is one frame: the number of records, each one's location in 8 bytes and length, and each parity frame's offset, length and bytes.
//
// Invariant: the file is removed before a manifest lists another segment with the same number.
type zeroIntent struct {
	// records have only a Location and frameBytes.
	records      []Record
	parityFrames map[int64][]byte
}

func isZeroIntentName(name string) bool {
	return strings.HasSuffix(name, segmentSuffix+zeroIntentSuffix)
}

func (i *zeroIntent) encode() []byte {
	data := binary.AppendUvarint(nil, uint64(len(i.records)))
	for _, record := range i.records {
		data = binary.AppendUvarint(binary.BigEndian.AppendUint64(data, uint64(record.Location)), uint64(record.frameBytes))
	}
	for _, offset := range slices.Sorted(maps.Keys(i.parityFrames)) {
		data = codec.AppendPrefixed(binary.AppendUvarint(data, uint64(offset)), i.parityFrames[offset])
	}
	return appendFrame(nil, data)
}

func decodeZeroIntent(data []byte) (*zeroIntent, error) {
	content, err := parseFrame(data)
	if err != nil {
		return nil, err
	}
	reader, intent := codec.NewReader(content), &zeroIntent{parityFrames: map[int64][]byte{}}
	for range reader.ReadCount("record count", reader.Remaining()) {
		intent.records = append(intent.records, Record{Location: Location(reader.ReadUint64()), frameBytes: reader.ReadCount("record length", maxRecordBytes)})
	}
	for reader.Err() == nil && reader.Remaining() > 0 {
		offset := int64(reader.ReadCount("parity offset", 1<<offsetBitCount))
		intent.parityFrames[offset] = reader.ReadPrefixed("parity frame", len(content))
	}
	return intent, reader.Finish()
}

// patchRead changes data, which was read at offset, to what it will be once i is applied. i may be nil.
func (i *zeroIntent) patchRead(data []byte, offset int64) {
	if i == nil {
		return
	}
	end := offset + int64(len(data))
	copyOverlap := func(frame []byte, start int64) {
		if start < end && offset < start+int64(len(frame)) {
			copy(data[max(start-offset, 0):], frame[max(offset-start, 0):])
		}
	}
	for _, record := range i.records {
		if start := record.Location.getOffset(); start < end && offset < record.getEnd() {
			copyOverlap(newZeroedFrame(record.frameBytes), start)
		}
	}
	for start, frame := range i.parityFrames {
		copyOverlap(frame, start)
	}
}

func (s *Set) getZeroIntentPath(number uint32) string { return s.getPath(number) + zeroIntentSuffix }

// storeZeroIntent makes intent that of target, which has none. The caller holds target.parityLock and commitMutex.
func (s *Set) storeZeroIntent(target *file, intent *zeroIntent) error {
	s.hasZeroIntent.Store(target.number, nil)
	handle, err := s.fs.Create(s.getZeroIntentPath(target.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = handle.Write(intent.encode()); err == nil {
		err = handle.Sync()
	}
	if err = errors.Join(err, handle.Close(), s.syncDirectory(s.directory)); err == nil {
		target.zeroIntent = intent
	}
	return err
}

// applyZeroIntent writes that of target, and then removes it. The caller holds target.parityLock and commitMutex, or is Open.
func (s *Set) applyZeroIntent(target *file) error {
	if !target.hasOneLink() || target.isTruncated {
		return fmt.Errorf("%w: segment %d has a second hard link, or was deleted or truncated", ErrMustRemove, target.number)
	}
	// This handle uses the kernel's cache, which permits writes of any alignment.
	handle, err := s.fs.OpenReadWrite(s.getPath(target.number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	target.zeroMutex.Lock()
	err = errors.Join(zeroFrames(handle, target.zeroIntent.records, target.zeroIntent.parityFrames), handle.Close())
	if target.zeroMutex.Unlock(); err != nil {
		return err
	}
	// A removal that a crash undoes only repeats the same writes. The next intent of the segment is durable before it changes anything.
	target.zeroIntent = nil
	return s.removeZeroIntent(target.number)
}

// removeZeroIntent removes the file of the intent of the segment with this number, if there may be one.
func (s *Set) removeZeroIntent(number uint32) error {
	if _, hasIntent := s.hasZeroIntent.Load(number); !hasIntent {
		return nil
	}
	if err := s.fs.Remove(s.getZeroIntentPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.hasZeroIntent.Delete(number)
	return nil
}

// recoverZeroIntent finishes the zeroing of a segment that Open has found with an intent. One that is not valid was never applied, or is damaged.
func (s *Set) recoverZeroIntent(target *file) {
	s.hasZeroIntent.Store(target.number, nil)
	handle, err := s.fs.Open(s.getZeroIntentPath(target.number))
	var data []byte
	if err == nil {
		data, err = io.ReadAll(handle)
		err = errors.Join(err, handle.Close())
	}
	var intent *zeroIntent
	if err == nil {
		intent, err = decodeZeroIntent(data)
	}
	if err == nil {
		target.zeroIntent = intent
		err = s.applyZeroIntent(target)
	} else if errors.Is(err, ErrCorrupt) {
		err = s.removeZeroIntent(target.number)
	}
	if err != nil {
		s.logger.Warn("an interrupted purge of a segment could not be finished", "directory", s.directory, "segment", target.number, "error", err)
	}
}
