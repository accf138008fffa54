package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/proofjoin/proofjoin/internal/replication/replaceable"
	"github.com/proofjoin/proofjoin/internal/store/diskread"
)

const segmentSuffix = ".raft"

// errTornHead means that a segment has no valid record at all.
var errTornHead = fmt.Errorf("%w: segment has no valid record", ErrCorrupt)

// Open reads the log in directory, or creates an empty one. Everything that the
// returned Log contains is durable. The caller ensures exclusive access.
func Open(fileSystem vfs.FS, directory string) (*Log, error) {
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create raft log directory: %w", err)
	}
	if err := replaceable.SyncDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil {
		return nil, err
	}
	log := &Log{fileSystem: fileSystem, directory: directory, oldestSegment: 1}
	if err := log.loadSegments(); err != nil {
		return nil, errors.Join(fmt.Errorf("open raft log %s: %w", directory, err), log.Close())
	}
	// A new segment leaves a torn record behind without truncating a file.
	if err := log.startSegment(log.state, log.logIndex); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// Verify returns the error that Open would for a damaged log, and writes nothing. directory must exist.
func Verify(fileSystem vfs.FS, directory string) error {
	log := &Log{fileSystem: fileSystem, directory: directory, isReadOnly: true}
	return errors.Join(log.loadSegments(), log.Close())
}

// VerifyAll is Verify, and also checks the entries up to the checkpoint, which Open does not read, and both slots of the end file.
func VerifyAll(fileSystem vfs.FS, directory string) error {
	log := &Log{fileSystem: fileSystem, directory: directory, isReadOnly: true}
	err := log.loadSegments()
	for index := 0; index < len(log.spans) && err == nil; index++ {
		_, err = log.loadSpan(log.spans[index])
	}
	if err == nil && log.endFile != nil && log.endFile.HasInvalidSlot {
		err = fmt.Errorf("%w: one of the two records in %s is damaged or torn; the replica's next append replaces it", ErrCorrupt, fileSystem.PathJoin(directory, endFileName))
	}
	return errors.Join(err, log.Close())
}

// IsFileName reports whether name is that of a file that a Log creates.
func IsFileName(name string) bool {
	return strings.HasSuffix(name, segmentSuffix) || name == endFileName || name == endFileName+".tmp"
}

// listSegments returns the segment numbers in ascending order.
func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.fileSystem.List(l.directory)
	if err != nil {
		return nil, err
	}
	var segments []uint64
	for _, name := range names {
		digits, found := strings.CutSuffix(name, segmentSuffix)
		if segment, err := strconv.ParseUint(digits, 16, 64); found && err == nil {
			segments = append(segments, segment)
		}
	}
	slices.Sort(segments)
	return segments, nil
}

// loadSegments reads the segments with entries after the checkpoint, from the newest to the oldest, because each
// head gives the valid length of its predecessor.
func (l *Log) loadSegments() error {
	segments, err := l.listSegments()
	if err != nil {
		return err
	}
	if len(segments) == 0 {
		return l.openEndFile(0)
	}
	var buffer []byte
	newest, err := l.readSegment(segments[len(segments)-1], &buffer)
	if errors.Is(err, errTornHead) {
		// startSegment was interrupted, unless the end file shows otherwise. The next call overwrites the file.
		if segments = segments[:len(segments)-1]; len(segments) == 0 {
			return l.openEndFile(formatVersion)
		}
		newest, err = l.readSegment(segments[len(segments)-1], &buffer)
	}
	if err != nil {
		return err
	}
	l.oldestSegment, l.segment, l.length = newest.head.oldestSegment, segments[len(segments)-1], newest.length
	// A new end file, and the removal of compacted segments, depend on the last record.
	if !l.isReadOnly {
		if err := errors.Join(l.rewriteLastRecord(newest.lastRecord), replaceable.SyncDirectory(l.fileSystem, l.directory)); err != nil {
			return err
		}
	}
	if err := l.openEndFile(newest.head.version); err != nil {
		return err
	}
	l.state, l.logIndex = newest.head.state, logIndex{base: newest.head.base, checkpoint: newest.head.checkpoint, spans: newest.head.spans}
	if len(newest.records) > 0 {
		l.state = newest.records[len(newest.records)-1].state
	}

	records, successor := [][]entriesRecord{newest.records}, newest.head
	for segment := l.segment; segment > newest.head.tailSegment; segment-- {
		if !slices.Contains(segments, segment-1) {
			return fmt.Errorf("%w: %s is missing", ErrCorrupt, l.getPath(segment-1))
		}
		content, err := l.readSegment(segment-1, &buffer)
		if err != nil {
			return err
		}
		if uint64(content.length) != successor.previousLength {
			return fmt.Errorf("%w: %s has %d valid bytes, expected %d", ErrCorrupt, l.getPath(segment-1), content.length, successor.previousLength)
		}
		records, successor = append(records, content.records), content.head
	}
	slices.Reverse(records)
	for _, record := range slices.Concat(records...) {
		l.locations = record.replay(l.locations, l.checkpoint.Index)
	}
	if l.state.Commit > l.getLastIndex() {
		return fmt.Errorf("%w: commit index %d exceeds last index %d", ErrCorrupt, l.state.Commit, l.getLastIndex())
	}
	for _, segment := range segments {
		if segment < l.oldestSegment && !l.isReadOnly {
			if err := l.fileSystem.Remove(l.getPath(segment)); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewriteLastRecord makes the last record of the log durable, the only one whose sync may not have succeeded. Another
// sync would not be enough: after a failed one, Linux keeps the data readable in its cache and never writes it.
func (l *Log) rewriteLastRecord(record []byte) error {
	file, err := l.fileSystem.OpenReadWrite(l.getPath(l.segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(record, l.length-int64(len(record)))
	return errors.Join(err, file.Sync(), file.Close())
}

// segmentContent is the valid prefix of a segment.
type segmentContent struct {
	head    segmentHead
	records []entriesRecord
	length  int64
	// lastRecord is the encoded record, with its frame, that ends at length.
	lastRecord []byte
}

// readSegment reuses buffer, which the result's lastRecord aliases.
func (l *Log) readSegment(segment uint64, buffer *[]byte) (segmentContent, error) {
	path := l.getPath(segment)
	err := diskread.Retry(func() (err error) {
		*buffer, err = readWholeFile(l.fileSystem, path, *buffer)
		return err
	})
	if errors.Is(err, diskread.ErrUnreadable) {
		return segmentContent{}, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil {
		return segmentContent{}, err
	}
	content, err := parseSegment(*buffer, segment)
	if err != nil {
		return segmentContent{}, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

func readWholeFile(fileSystem vfs.FS, path string, buffer []byte) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(info.Size()))[:info.Size()]
	_, err = io.ReadFull(file, data)
	return data, err
}

func parseSegment(data []byte, segment uint64) (segmentContent, error) {
	var content segmentContent
	for {
		offset := int(content.length)
		body, valid := findRecord(data, segment, offset)
		var err error
		switch {
		case !valid && hasRecordAfter(data, segment, offset):
			return content, fmt.Errorf("%w: invalid record at offset %d precedes a valid one", ErrCorrupt, offset)
		case !valid && offset == 0:
			return content, errTornHead
		case !valid:
			return content, nil
		case offset == 0 && (body[0] < oldestFormatVersion || body[0] > formatVersion):
			return content, fmt.Errorf("%w %d, expected %d to %d", ErrUnknownVersion, body[0], oldestFormatVersion, formatVersion)
		case offset == 0:
			content.head, err = parseHead(body)
		default:
			var record entriesRecord
			record, err = parseEntries(body, segment, content.length+frameBytes)
			content.records = append(content.records, record)
		}
		if err != nil {
			return content, fmt.Errorf("%w: record at offset %d: %w", ErrCorrupt, offset, err)
		}
		content.length += int64(frameBytes + len(body))
		content.lastRecord = data[offset:content.length]
	}
}
