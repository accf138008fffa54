package segment

import (
	"encoding/binary"
	"slices"
)

// In NodeFormat, a footer lists the records since the previous footer of its segment, and maps their fingerprints to them. A stream
// writes one at the end of a segment, for each commit, and after maxFooterEntryCount entries.
//
// Invariant: the length that a manifest lists is the end of a footer. So a recovery has no footer to rebuild.
//
// A footer is frames with footerFlag. Numbers are uvarints.
//
//	table      for each record, its distance from the end of the previous record or footer, and the length of its frame
//	buckets    for each fingerprint in ascending order, its difference from the previous one in the bucket, and the index of its record
//	directory  the end of the previous footer or 0, the offset of the table, the number of buckets, the lengths of the frames of the
//	           table and the buckets, zeros up to a multiple of alignment, and the length of this frame in 4 bytes
//
// The buckets divide the fingerprints into equal ranges, so a search reads the directory and one bucket.
const (
	// maxFooterEntryCount bounds the memory of a stream, at 8 bytes for each record and each fingerprint.
	maxFooterEntryCount = 512 << 10
	// bucketEntryCount makes a bucket about one sector.
	bucketEntryCount = 1 << 10
	// maxBucketCount keeps the numbers of a directory within one sector, and so its frame within maxDirectoryBytes.
	maxBucketCount, maxDirectoryBytes = 512, 2 * alignment
	directoryLengthBytes              = 4
)

// Fingerprint is a hash of what a record holds a copy of, such as the id of a document. Its bits should be uniform.
type Fingerprint uint32

func (f Fingerprint) getBucket(bucketCount int) int {
	return int(uint64(f) * uint64(bucketCount) >> 32)
}

type footerEntry struct {
	fingerprint Fingerprint
	recordIndex uint32
}

// footerBuilder collects the next footer of a stream. It stays empty in PageFormat.
type footerBuilder struct {
	table       []byte
	entries     []footerEntry
	recordCount int
	// previousEnd is the end of the previous footer, and listedEnd that of the last record or footer.
	previousEnd, listedEnd int64
}

func (b *footerBuilder) startSegment() {
	b.previousEnd = 0
	b.listedEnd = 0
}

func (b *footerBuilder) addRecord(offset int64, frameBytes int, fingerprints []Fingerprint) {
	b.table = binary.AppendUvarint(binary.AppendUvarint(b.table, uint64(offset-b.listedEnd)), uint64(frameBytes))
	for _, fingerprint := range fingerprints {
		b.entries = append(b.entries, footerEntry{fingerprint, uint32(b.recordCount)})
	}
	b.recordCount++
	b.listedEnd = offset + int64(frameBytes)
}

func (b *footerBuilder) isEmpty() bool { return b.recordCount == 0 }
func (b *footerBuilder) isFull() bool  { return b.recordCount+len(b.entries) >= maxFooterEntryCount }

// takeFooter returns the footer, which follows the last record at offset and ends at a multiple of alignment, and starts the next.
func (b *footerBuilder) takeFooter(offset int64) []byte {
	entries := slices.Compact(sortEntries(b.entries))
	bucketCount := min(1+len(entries)/bucketEntryCount, maxBucketCount)
	footer := appendFooterFrame(make([]byte, 0, len(b.table)+5*len(entries)+maxDirectoryBytes), b.table)
	var directory, bucket []byte
	for _, number := range []int64{b.previousEnd, offset, int64(bucketCount), int64(len(footer))} {
		directory = binary.AppendUvarint(directory, uint64(number))
	}
	for index := range bucketCount {
		bucket = bucket[:0]
		for previous := Fingerprint(0); len(entries) > 0 && entries[0].fingerprint.getBucket(bucketCount) == index; entries = entries[1:] {
			bucket = binary.AppendUvarint(binary.AppendUvarint(bucket, uint64(entries[0].fingerprint-previous)), uint64(entries[0].recordIndex))
			previous = entries[0].fingerprint
		}
		footer = appendFooterFrame(footer, bucket)
		directory = binary.AppendUvarint(directory, uint64(frameHeaderBytes+len(bucket)))
	}
	unpaddedEnd := offset + int64(len(footer)+frameHeaderBytes+len(directory)+directoryLengthBytes)
	end := alignUp(unpaddedEnd)
	directory = append(directory, make([]byte, end-unpaddedEnd)...)
	directory = binary.LittleEndian.AppendUint32(directory, uint32(frameHeaderBytes+len(directory)+directoryLengthBytes))
	*b = footerBuilder{table: b.table[:0], entries: b.entries[:0], previousEnd: end, listedEnd: end}
	return appendFooterFrame(footer, directory)
}

// sortEntries returns entries, which it overwrites, in the order of their fingerprints and otherwise in their former order. It
// is a radix sort, because appends wait meanwhile.
func sortEntries(entries []footerEntry) []footerEntry {
	const digitBitCount, digitMask = 11, 1<<11 - 1
	sorted := make([]footerEntry, len(entries))
	for shift := 0; shift < 32; shift += digitBitCount {
		var starts [digitMask + 2]int32
		for _, entry := range entries {
			starts[entry.fingerprint>>shift&digitMask+1]++
		}
		for digit := range digitMask {
			starts[digit+1] += starts[digit]
		}
		for _, entry := range entries {
			start := &starts[entry.fingerprint>>shift&digitMask]
			sorted[*start] = entry
			*start++
		}
		entries, sorted = sorted, entries
	}
	return entries
}
