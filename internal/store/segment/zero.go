package segment

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CanBeZeroed reports whether ZeroRecords would accept r now.
func (r Record) CanBeZeroed() bool { return r.file.hasOneLink() }

// SplitByStripe cuts records, which belong to one segment and are in order, into one list for each stripe.
func SplitByStripe(records []Record) (lists [][]Record) {
	for len(records) > 0 {
		count := 1
		for count < len(records) && records[count].parityOffset == records[0].parityOffset {
			count++
		}
		lists, records = append(lists, records[:count]), records[count:]
	}
	return lists
}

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

// ZeroRecords durably overwrites the content of records, which belong to one segment, and replaces their parity. No snapshot,
// view or manifest may use them. After a crash or an error, any part of them may remain, and the call can be repeated. The parity protects the other records throughout.
// It changes nothing and returns ErrMustRemove if the segment has a hard link in another directory, or its file was deleted. It does the
// same with ErrCorrupt if damage prevents the replacement of the parity.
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
	release := s.RetainSegment(records[0])
	if release == nil {
		return nil
	}
	defer release()
	if err := target.parityLock.Acquire(context.Background(), 1); err != nil {
		return err
	}
	defer target.parityLock.Release(1)
	target.restorer = restorer{}
	if target.zeroIntent != nil {
		if err := s.writeZeros(target, nil); err != nil {
			return err
		}
	}
	parityFrames, err := s.computeZeroedParity(records)
	if err != nil {
		return err
	}
	return s.writeZeros(target, &zeroIntent{records, parityFrames})
}

// writeZeros stores and applies intent, or applies that which target still has if intent is nil. The caller holds target.parityLock.
func (s *Set) writeZeros(target *file, intent *zeroIntent) error {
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
		if intent != nil {
			if err := s.storeZeroIntent(target, intent); err != nil {
				return err
			}
		}
		return s.applyZeroIntent(target)
	}))
}

// computeZeroedParity returns, by offset, the parity frames that the stripes of records have once those are zeroed.
func (s *Set) computeZeroedParity(records []Record) (map[int64][]byte, error) {
	source, byStripe := records[0].file, map[int64][]Record{}
	for _, record := range records {
		if record.parityOffset != 0 {
			byStripe[record.parityOffset] = append(byStripe[record.parityOffset], record)
		}
	}
	verifySegment := sync.OnceValue(func() error {
		return s.scanFile(context.Background(), source, func(int64, []Location, [][]byte) error { return nil })
	})
	frames := map[int64][]byte{}
	var data []byte
	for offset, zeroed := range byStripe {
		layout, frame, err := s.readParity(source, offset)
		if err != nil {
			return nil, err
		}
		if length := layout.dataCount * layout.shardBytes; length > cap(data) {
			data = allocateAligned(max(length, writeBytes))
		}
		data = data[:layout.dataCount*layout.shardBytes]
		isUpdated, err := s.updateParity(&layout, frame, data, zeroed)
		if err == nil && !isUpdated {
			// An earlier call was interrupted, unless there is damage. New parity for that would end its repair.
			stripeData := data[:layout.sectorCount*alignment]
			if err = verifySegment(); err == nil {
				err = s.readAligned(context.Background(), source, stripeData, layout.offset)
			}
			zeroInStripe(&layout, stripeData, zeroed)
			frame = slices.Clone(layout.appendParity(stripeData)[len(stripeData):])
		}
		if err != nil {
			return nil, err
		}
		frames[offset] = frame
	}
	return frames, nil
}

// readParity returns the unverified parity frame at offset.
func (s *Set) readParity(source *file, offset int64) (_ stripe, frame []byte, err error) {
	if frame, err = s.readRange(source, offset, offset+alignment); err != nil {
		return stripe{}, nil, err
	}
	layout, isValid := parseStripe(frame)
	if !isValid || layout.getEnd() != offset || layout.getFrameBytes() != getFrameLength(frame) {
		return stripe{}, nil, fmt.Errorf("%w: offset %d of segment %d has no parity header", ErrCorrupt, offset, source.number)
	}
	frame, err = s.readRange(source, offset, offset+int64(layout.getFrameBytes()))
	return layout, frame, err
}

// updateParity changes frame as the zeroing of records changes their stripe, and reads only their shards, into data. It returns false
// if the checksum of frame or of one of those shards fails.
func (s *Set) updateParity(layout *stripe, frame, data []byte, records []Record) (isUpdated bool, _ error) {
	if _, err := parseFrame(frame); err != nil {
		return false, nil //nolint:nilerr // The caller computes the parity again.
	}
	shards, encoder := layout.listShards(data, frame), layout.newEncoder()
	clear(data[layout.sectorCount*alignment:])
	var indexes []int
	for _, record := range records {
		for index := int(record.Location.getOffset()-layout.offset) / layout.shardBytes; index <= int(record.getEnd()-1-layout.offset)/layout.shardBytes; index++ {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	for rest := indexes; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count] == rest[0]+count {
			count++
		}
		start, end := rest[0]*layout.shardBytes, min((rest[0]+count)*layout.shardBytes, layout.sectorCount*alignment)
		if err := s.readAligned(context.Background(), records[0].file, data[start:end], layout.offset+int64(start)); err != nil {
			return false, err
		}
		rest = rest[count:]
	}
	// The code is linear, and adding a shard again removes it.
	for _, index := range indexes {
		if !hasChecksum(frame, index, shards[index]) {
			return false, nil
		}
		requireValidShards(encoder.EncodeIdx(shards[index], index, shards[layout.dataCount:]))
	}
	zeroInStripe(layout, data, records)
	for _, index := range indexes {
		setChecksum(frame, index, shards[index])
		requireValidShards(encoder.EncodeIdx(shards[index], index, shards[layout.dataCount:]))
	}
	layout.finishParity(frame, shards)
	return true, nil
}

func zeroInStripe(layout *stripe, data []byte, records []Record) {
	for _, record := range records {
		frame := data[record.Location.getOffset()-layout.offset:][:record.frameBytes]
		clear(frame)
		writeZeroedHeader(frame)
	}
}

func newZeroedFrame(length int) []byte {
	frame := make([]byte, length)
	writeZeroedHeader(frame)
	return frame
}

// zeroFrames first makes the markers durable, those of the parity frames too, and removes the latter last. A write of one byte is
// atomic, so each frame is intact or marked after any crash.
func zeroFrames(handle vfs.File, records []Record, parityFrames map[int64][]byte) (err error) {
	write := func(data []byte, offset int64) {
		if err == nil {
			_, err = handle.WriteAt(data, offset)
		}
	}
	syncWrites := func() {
		if err == nil {
			err = handle.Sync()
		}
	}
	for _, record := range records {
		write([]byte{zeroedMarker}, record.Location.getOffset())
	}
	for offset := range parityFrames {
		write([]byte{zeroedMarker}, offset)
	}
	syncWrites()
	for _, record := range records {
		write(newZeroedFrame(record.frameBytes), record.Location.getOffset())
	}
	for offset, frame := range parityFrames {
		write(frame[1:], offset+1)
	}
	syncWrites()
	for offset, frame := range parityFrames {
		write(frame[:1], offset)
	}
	syncWrites()
	return err
}
