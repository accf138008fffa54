package engine

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/proofjoin/proofjoin/internal/store/segment"
)

// A saturated disk divides its rate in proportion to the reads in progress.
func TestKnownIssueWritesKeepTheirShareOfTheDiskBesideAnyQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = maxReadCount / segment.MaxBatchLength
		var scheduler ReadScheduler
		queries, others := scheduler.NewQueryPool(batchCount), scheduler.NewPool(batchCount)
		for range batchCount {
			queries.Acquire(segment.MaxBatchLength)
		}
		var startedCount atomic.Int64
		for range batchCount {
			go func() {
				others.Acquire(segment.MaxBatchLength)
				startedCount.Add(1)
			}()
		}
		if synctest.Wait(); 3*startedCount.Load() < batchCount {
			t.Errorf("%d of %d batches have started beside full queries, expected at least a third while the known issue exists", startedCount.Load(), batchCount)
		}
		for range batchCount {
			queries.Release(segment.MaxBatchLength)
		}
	})
}

func TestQueriesLowerTheLimitOfOtherReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, queryCount, queryReadCount = 10, 20, 8
		var scheduler ReadScheduler
		queries, others := scheduler.NewQueryPool(batchCount), scheduler.NewPool(batchCount)
		for range queryCount {
			queries.Acquire(queryReadCount)
		}
		var startedCount atomic.Int64
		for range batchCount {
			go func() {
				others.Acquire(segment.MaxBatchLength)
				startedCount.Add(1)
			}()
		}
		checkStarted := func(condition string, expected int64) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != expected {
				t.Errorf("%d batches have started %s, expected %d", startedCount.Load(), condition, expected)
			}
		}
		checkStarted("beside many queries", 3)
		for range queryCount - 3 {
			queries.Release(queryReadCount)
		}
		checkStarted("beside 3 queries", 5)
		for range 3 {
			queries.Release(queryReadCount)
		}
		checkStarted("without queries", 8)
		queries.Acquire(queryReadCount) // A query does not wait for the others.
		queries.Release(queryReadCount)
		others.Release(segment.MaxBatchLength)
		others.Release(segment.MaxBatchLength)
		checkStarted("after 2 have ended", batchCount)
	})
}

func TestDependentReadsStartBeforeWaitingOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = maxReadCount / segment.MaxBatchLength
		var scheduler ReadScheduler
		dependent, others := scheduler.NewDependentPool(1), scheduler.NewPool(batchCount+1)
		for range batchCount {
			others.Acquire(segment.MaxBatchLength)
		}
		started := make(chan *ReaderPool, 2)
		for _, pool := range []*ReaderPool{others, dependent} {
			go func() {
				pool.Acquire(segment.MaxBatchLength)
				started <- pool
			}()
			synctest.Wait()
		}
		for _, expected := range []*ReaderPool{dependent, others} {
			if others.Release(segment.MaxBatchLength); <-started != expected {
				t.Error("the pools started in the order of arrival, expected the dependent one first")
			}
		}
	})
}
