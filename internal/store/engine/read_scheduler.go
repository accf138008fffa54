package engine

import (
	"slices"
	"sync"

	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// The limit of the reads in progress that are not for queries. The minimum is over a third of the maximum, so that
// execution and the commit keep a third of their rate beside an overload of queries. See journal/admission.md.
const (
	maxReadCount = 8 * segment.MaxBatchLength
	minReadCount = 3 * segment.MaxBatchLength
	// queryReadWeight is the amount by which each read of a query lowers the limit.
	queryReadWeight = 4
)

// ReadScheduler gives queries priority at the disk. A saturated disk delays each read in proportion to all reads in progress, and
// has no priorities of its own. It also divides its rate in proportion to them. So each read of a query lowers the limit of the
// other reads. While queries need little of the disk, the others keep the deep queue that hides its latency.
// See journal/cache-admission.md. The zero value is ready for use.
type ReadScheduler struct {
	mutex sync.Mutex
	// queryCount counts the reads of queries in progress, and readCount the others.
	queryCount, readCount int
	// waiters has those with isDependent first, and is otherwise in order of arrival.
	waiters []readWaiter
}

type readWaiter struct {
	readCount   int
	isDependent bool
	started     chan struct{}
}

// NewQueryPool is NewReaderPool for the reads that have priority.
func (s *ReadScheduler) NewQueryPool(batchCount int) *ReaderPool {
	pool := s.NewPool(batchCount)
	pool.isUrgent = true
	return pool
}

// NewDependentPool is NewPool for rounds of reads of which each needs the one before. They start before the waiting reads of other pools.
func (s *ReadScheduler) NewDependentPool(batchCount int) *ReaderPool {
	pool := s.NewPool(batchCount)
	pool.isDependent = true
	return pool
}

// NewPool is NewReaderPool for reads that yield to those of queries.
func (s *ReadScheduler) NewPool(batchCount int) *ReaderPool {
	pool := NewReaderPool(batchCount)
	pool.scheduler = s
	return pool
}

func (s *ReadScheduler) canStartLocked(readCount int) bool {
	return s.readCount+readCount <= max(maxReadCount-s.queryCount*queryReadWeight, minReadCount)
}

// startReads waits until readCount reads are within the limit, and counts them.
func (s *ReadScheduler) startReads(readCount int, isDependent bool) {
	s.mutex.Lock()
	index := len(s.waiters)
	for isDependent && index > 0 && !s.waiters[index-1].isDependent {
		index--
	}
	if index == 0 && s.canStartLocked(readCount) {
		s.readCount += readCount
		s.mutex.Unlock()
		return
	}
	started := make(chan struct{})
	s.waiters = slices.Insert(s.waiters, index, readWaiter{readCount, isDependent, started})
	s.mutex.Unlock()
	<-started
}

// addInProgress changes the counts, and starts the waiters that are then within the limit.
func (s *ReadScheduler) addInProgress(queryCount, readCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queryCount += queryCount
	s.readCount += readCount
	for ; len(s.waiters) > 0 && s.canStartLocked(s.waiters[0].readCount); s.waiters = s.waiters[1:] {
		s.readCount += s.waiters[0].readCount
		close(s.waiters[0].started)
	}
}
