package segment

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/proofjoin/proofjoin/internal/verify/codec"
)

// Record is a record as a footer lists it. Unlike its Location, it never names a later segment with the same number.
type Record struct {
	Location   Location
	file       *file
	frameBytes int
	// parityOffset is the end of the record's stripe, or 0 if that has no parity, as in the segments of 39b53940.
	parityOffset int64
}

func (r *Record) getEnd() int64 { return r.Location.getOffset() + int64(r.frameBytes) }

// footer is the directory of a footer.
type footer struct {
	set         *Set
	file        *file
	previousEnd int64
	// frameOffsets has the start of the table, of each bucket, and of the directory.
	frameOffsets []int64
}

// ListRecords returns the records of a sealed segment in NodeFormat in order, even zeroed or damaged ones. It reads only footers.
func (s *Set) ListRecords(number uint32) ([]Record, error) {
	return s.collectRecords(number, (*footer).readTable)
}

// CoarseRecords describes the records of a segment that have coarse locations.
type CoarseRecords struct {
	// Scale is their size over the sum of their Location.GetLength.
	Scale float64
	// MeanBytes is the mean of their lengths, weighted by length, times their share of the segment's records.
	MeanBytes int64
}

// MeasureCoarseRecords reads the footers of a sealed segment. The Scale is 1 if it has no coarse record, and after an error.
func (s *Set) MeasureCoarseRecords(number uint32) (CoarseRecords, error) {
	records, err := s.ListRecords(number)
	var frameBytes, roundedBytes, squareSum, totalBytes int64
	for _, record := range records {
		length := int64(record.frameBytes)
		if totalBytes += length; record.Location.IsCoarse() {
			frameBytes += length
			squareSum += length * length
			roundedBytes += int64(record.Location.GetLength())
		}
	}
	if roundedBytes == 0 {
		return CoarseRecords{Scale: 1}, err
	}
	return CoarseRecords{Scale: float64(frameBytes) / float64(roundedBytes), MeanBytes: squareSum / totalBytes}, nil
}

// FindRecords returns the records of a sealed segment in NodeFormat that were appended with one of fingerprints, in order.
// After ErrMustRemove or ErrCorrupt, any record of the segment may match.
func (s *Set) FindRecords(number uint32, fingerprints []Fingerprint) ([]Record, error) {
	if source, err := s.findFile(number); err == nil && source.hasUnlistedBytes {
		return nil, fmt.Errorf("%w: segment %d has bytes after its last footer", ErrMustRemove, number)
	}
	sorted := slices.Sorted(slices.Values(fingerprints))
	return s.collectRecords(number, func(f *footer) ([]Record, error) { return f.findRecords(sorted) })
}

// collectRecords concatenates the results of selectRecords for the footers of a segment.
func (s *Set) collectRecords(number uint32, selectRecords func(*footer) ([]Record, error)) ([]Record, error) {
	source, err := s.findFile(number)
	if err != nil {
		return nil, err
	}
	if s.format != NodeFormat || source.stream.Load() != nil {
		return nil, fmt.Errorf("segment %d is open or has format %d, expected a sealed one in format %d", number, s.format, NodeFormat)
	}
	var lists [][]Record
	for end := source.writtenBytes.Load(); end > 0; {
		var records []Record
		current, err := s.readFooter(source, end)
		if err == nil {
			records, err = selectRecords(current)
		}
		if err != nil {
			return nil, fmt.Errorf("footer before offset %d of segment %d: %w", end, number, err)
		}
		lists = append(lists, records)
		end = current.previousEnd
	}
	slices.Reverse(lists)
	return slices.Concat(lists...), nil
}

// readRange returns the written bytes of source from start to end, exclusive.
func (s *Set) readRange(source *file, start, end int64) ([]byte, error) {
	alignedStart := start &^ (alignment - 1)
	length := int(alignUp(end) - alignedStart)
	data := allocateAligned(length)[:length]
	return data[start-alignedStart : end-alignedStart], s.readAligned(context.Background(), source, data, alignedStart)
}

// readFooter reads the directory that ends at end. Its offsets are all below end, whatever the file holds.
func (s *Set) readFooter(source *file, end int64) (*footer, error) {
	data, err := s.readRange(source, max(end-maxDirectoryBytes, 0), end)
	if err != nil {
		return nil, err
	}
	frameBytes := len(data)
	if frameBytes >= directoryLengthBytes {
		frameBytes = min(int(binary.LittleEndian.Uint32(data[len(data)-directoryLengthBytes:])), len(data))
	}
	content, err := parseFrame(data[len(data)-frameBytes:])
	if err != nil {
		return nil, err
	}
	directoryOffset, reader := int(end)-frameBytes, codec.NewReader(content)
	result := &footer{set: s, file: source, previousEnd: int64(reader.ReadCount("end of the previous footer", directoryOffset))}
	offset := reader.ReadCount("offset of the table", directoryOffset)
	result.frameOffsets = []int64{int64(offset)}
	for range 1 + reader.ReadCount("bucket count", maxBucketCount) {
		offset += reader.ReadCount("frame length", directoryOffset-offset)
		result.frameOffsets = append(result.frameOffsets, int64(offset))
	}
	if offset != directoryOffset || result.countBuckets() == 0 {
		reader.Failf("%d buckets end at offset %d, expected at least one and %d", result.countBuckets(), offset, directoryOffset)
	}
	return result, getCorruption(&reader)
}

func getCorruption(reader *codec.Reader) error {
	if reader.Err() == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, reader.Err())
}

func (f *footer) countBuckets() int { return len(f.frameOffsets) - 2 }

// readFrame returns a reader of the table for index 0, and otherwise of a bucket.
func (f *footer) readFrame(index int) (codec.Reader, error) {
	data, err := f.set.readRange(f.file, f.frameOffsets[index], f.frameOffsets[index+1])
	if err == nil {
		data, err = parseFrame(data)
	}
	return codec.NewReader(data), err
}

func (f *footer) readTable() (records []Record, err error) {
	table, err := f.readFrame(0)
	if err != nil {
		return nil, err
	}
	for offset, end := int(f.previousEnd), int(f.frameOffsets[0]); table.Remaining() > 0; {
		offset += table.ReadCount("distance of a record", end-offset)
		frameBytes := table.ReadCount("length of a record", min(end-offset, maxRecordBytes))
		if frameBytes <= frameHeaderBytes {
			table.Failf("record has %d bytes, expected more than %d", frameBytes, frameHeaderBytes)
		}
		records = append(records, Record{newLocation(f.file.number, int64(offset), frameBytes), f.file, frameBytes, 0})
		offset += frameBytes
	}
	// Only a parity frame leaves a gap of a sector or more.
	nextOffset, parityOffset := f.frameOffsets[0], int64(0)
	for index := len(records) - 1; index >= 0; index-- {
		if end := records[index].getEnd(); nextOffset-end >= alignment {
			parityOffset = alignUp(end)
		}
		records[index].parityOffset, nextOffset = parityOffset, records[index].Location.getOffset()
	}
	return records, getCorruption(&table)
}

// findRecords reads the buckets of fingerprints, which are sorted, and the table only after a match.
func (f *footer) findRecords(fingerprints []Fingerprint) ([]Record, error) {
	var indexes []int
	previousBucket := -1
	for _, fingerprint := range fingerprints {
		bucketIndex := fingerprint.getBucket(f.countBuckets())
		if bucketIndex == previousBucket {
			continue
		}
		previousBucket = bucketIndex
		bucket, err := f.readFrame(1 + bucketIndex)
		for current := Fingerprint(0); err == nil && bucket.Remaining() > 0; err = getCorruption(&bucket) {
			current += Fingerprint(bucket.ReadUvarint())
			recordIndex := bucket.ReadCount("record index", maxFooterEntryCount)
			if _, isFound := slices.BinarySearch(fingerprints, current); isFound {
				indexes = append(indexes, recordIndex)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	if len(indexes) == 0 {
		return nil, nil
	}
	table, err := f.readTable()
	if err != nil {
		return nil, err
	}
	slices.Sort(indexes)
	var records []Record
	for _, index := range slices.Compact(indexes) {
		if index >= len(table) {
			return nil, fmt.Errorf("%w: a bucket has record %d, expected fewer than %d", ErrCorrupt, index, len(table))
		}
		records = append(records, table[index])
	}
	return records, nil
}
