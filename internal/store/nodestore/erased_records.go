package nodestore

import (
	"context"
	"errors"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/diskread"
	"github.com/proofjoin/proofjoin/internal/store/engine"
	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// erasedRecords keeps in memory the records that a purge has zeroed while older snapshots may still read them. So a purge of few
// records need not wait until those expire.
type erasedRecords struct {
	mutex     sync.Mutex
	contents  map[segment.Location][]byte
	byteCount int64
	// lastVersion is that of the last snapshot whose readers may hold one of the locations.
	lastVersion uint32
}

func (e *erasedRecords) find(location segment.Location) []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.contents[location]
}

func (e *erasedRecords) add(location segment.Location, content []byte, lastVersion uint32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.contents == nil {
		e.contents = map[segment.Location][]byte{}
	}
	e.contents[location] = content
	e.byteCount += int64(len(content))
	e.lastVersion = max(e.lastVersion, lastVersion)
}

// dropExpired frees the records if no snapshot from firstVersion on needs one, and returns the size of those that remain.
func (e *erasedRecords) dropExpired(firstVersion uint32) (byteCount int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.lastVersion < firstVersion {
		e.contents, e.byteCount = nil, 0
	}
	return e.byteCount
}

// zeroRecords erases one or more records of one segment, which no view and no snapshot after lastVersion uses. It waits while too many are in memory.
func (s *Store) zeroRecords(ctx context.Context, records []segment.Record, lastVersion uint32) error {
	release := s.segments.RetainSegment(records[0]) // The cleaner may remove it at any time.
	if release == nil {
		return nil
	}
	defer release()
	maxBytes := max(s.cache.limitBytes/64, 4<<20)
	for index := 0; index < len(records) && lastVersion >= s.recycler.firstVersion.Load(); {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if s.erased.dropExpired(s.recycler.firstVersion.Load()) >= maxBytes {
			engine.Sleep(ctx, purgePollInterval)
			continue
		}
		// A record that cannot be read, as after an earlier purge, is of no use to a reader.
		if content, err := s.readRecordOnce(records[index].Location); err == nil {
			s.erased.add(records[index].Location, content, lastVersion)
		}
		index++
	}
	s.cleaner.wake.Send() // It calls dropExpired.
	s.zeroedBytes.Add(countRecordBytes(records))
	err := s.segments.ZeroRecords(records)
	if isDamage(err) { // The next purge then finds the segment removed.
		s.repairer.reportDamage(records[0].Location.GetSegment(), err)
	}
	return err
}

func isDamage(err error) bool { return errors.Is(err, engine.ErrCorrupt) || diskread.IsMediaError(err) }
