package segment

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
)

// damageRetention is how long a segment remembers its failed reads and restorations, which an outage of the disk may have caused.
const damageRetention = time.Minute

// restorer restores the records of one segment from their parity, for one goroutine at a time. It remembers what has failed,
// because a read of a bad sector can take seconds, and hundreds of records share a stripe.
type restorer struct {
	readAt       func(data []byte, offset int64) (int, error)
	expiry       time.Time
	isUnreadable map[int64]bool
	// lostRanges has the start and the exclusive end of offsets whose records cannot be restored.
	lostRanges [][2]int64
}

// RestoreRecord returns the content of a damaged record from the rest of its stripe. It returns ErrCorrupt if the record has
// no parity, or too much damage. It changes no file.
func (s *Set) RestoreRecord(ctx context.Context, location Location) ([]byte, error) {
	source, err := s.findFile(location.GetSegment())
	if err != nil {
		return nil, err
	}
	if err := source.parityLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer source.parityLock.Release(1)
	if time.Now().After(source.restorer.expiry) {
		source.restorer = restorer{expiry: time.Now().Add(damageRetention), readAt: func(data []byte, offset int64) (count int, err error) {
			err = s.use(func() (err error) {
				count, err = source.ReadAt(data, offset)
				return err
			})
			source.zeroIntent.patchRead(data[:count], offset)
			return count, err
		}}
	}
	return source.restorer.restoreRecord(ctx, location)
}

func (r *restorer) restoreRecord(ctx context.Context, location Location) (content []byte, err error) {
	offset := location.getOffset()
	if slices.ContainsFunc(r.lostRanges, func(lost [2]int64) bool { return lost[0] <= offset && offset < lost[1] }) {
		return nil, fmt.Errorf("%v: %w: its parity is missing or insufficient", location, ErrCorrupt)
	}
	var data []byte
	found, header, err := r.findStripe(ctx, location)
	if err == nil {
		data, err = r.restoreStripe(ctx, &found, header)
	}
	if err == nil {
		content, err = parseFrame(data[offset-found.offset:])
	}
	if err != nil {
		return nil, fmt.Errorf("restore the record at %v: %w", location, err)
	}
	return slices.Clone(content), nil
}

// reportLoss remembers that the records from start to end, exclusive, cannot be restored, and returns the error for that.
func (r *restorer) reportLoss(start, end int64, cause string) error {
	r.lostRanges = append(r.lostRanges, [2]int64{start, end})
	return fmt.Errorf("%w: offsets %d to %d %s", ErrCorrupt, start, end, cause)
}

// findStripe returns the stripe of the record at location, and the sector of an intact header. That follows the record within one
// stripe and its parity. The search goes one write further, so that a failure also holds for the records of that write.
func (r *restorer) findStripe(ctx context.Context, location Location) (_ stripe, header []byte, _ error) {
	const searchBytes = 32 * alignment // It exceeds the parity frame of a write.
	start := location.getOffset() &^ (alignment - 1)
	end := start + 2*int64(location.GetLength()+maxShardCount*alignment+searchBytes)
	for offset := start + alignment + int64(max(location.GetLength()-2*coarseUnitBytes, 0)); offset < end; offset += searchBytes {
		sectors, err := r.readSectors(ctx, offset, searchBytes, searchBytes/alignment-1)
		if err != nil {
			return stripe{}, nil, err
		}
		for position := 0; position < searchBytes; position += alignment {
			header = sectors[position:][:alignment]
			found, isValid := parseStripe(header)
			distance := offset + int64(position) - found.getEnd()
			if !isValid || distance != 0 && distance != int64(found.getCopyOffset()) || !found.isHeaderIntact(header) {
				continue
			}
			if start < found.offset {
				return stripe{}, nil, r.reportLoss(start, found.offset, "have no intact parity header")
			}
			if start < found.getEnd() {
				return found, header, nil
			}
		}
	}
	return stripe{}, nil, r.reportLoss(start, start+writeBytes, "have no intact parity header")
}

// restoreStripe returns the intact data of found.
func (r *restorer) restoreStripe(ctx context.Context, found *stripe, header []byte) ([]byte, error) {
	dataBytes := found.sectorCount * alignment
	sectors, err := r.readSectors(ctx, found.offset, dataBytes+found.getCopyOffset(), found.getCopyOffset()/alignment)
	if err != nil {
		return nil, err
	}
	shards, lostCount := found.listShards(sectors[:dataBytes], sectors[dataBytes:]), 0
	for index, shard := range shards {
		if !hasChecksum(header, index, shard) {
			shards[index] = nil
			lostCount++
		}
	}
	if lostCount > found.parityCount {
		return nil, r.reportLoss(found.offset, found.getEnd(), fmt.Sprintf("have %d damaged shards, expected at most %d", lostCount, found.parityCount))
	}
	requireValidShards(found.newEncoder().ReconstructData(shards))
	return slices.Concat(shards[:found.dataCount]...), nil
}

// readSectors returns length bytes from offset on, with zeros for the sectors that are unreadable or beyond the end of the file.
// It returns ErrCorrupt as soon as more than maxUnreadableCount are unreadable.
func (r *restorer) readSectors(ctx context.Context, offset int64, length, maxUnreadableCount int) ([]byte, error) {
	data := allocateAligned(length)[:length]
	// After a failed read of several sectors, those below singleEnd are read one at a time.
	for start, singleEnd, unreadableCount := 0, 0, 0; start < length; {
		end := start + alignment
		if r.isUnreadable[offset+int64(start)] {
			if unreadableCount++; unreadableCount > maxUnreadableCount {
				return nil, fmt.Errorf("%w: %d sectors from offset %d on are unreadable", ErrCorrupt, unreadableCount, offset)
			}
			start = end
			continue
		}
		for start >= singleEnd && end < length && !r.isUnreadable[offset+int64(end)] {
			end += alignment
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		switch _, err := r.readAt(data[start:end], offset+int64(start)); {
		case errors.Is(err, io.EOF):
			return data, nil
		case err == nil:
			start = end
		case !diskread.IsMediaError(err):
			return nil, err
		case end-start > alignment:
			singleEnd = end
		default:
			if r.isUnreadable == nil {
				r.isUnreadable = map[int64]bool{}
			}
			r.isUnreadable[offset+int64(start)] = true
		}
	}
	return data, nil
}
