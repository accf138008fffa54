# A flaky test of the store's concurrent use

**Found by** repeated runs of CI's tests on busy cores. `TestConcurrentUse` failed with "store is corrupt: record is truncated" in 8 of 450
runs with `GOMAXPROCS` 2 or 4.

**Cause.** The test was wrong. A record looks dead between its append and its link, so `cleanSegment` requires a call of `waitForLinks` after
the segment was sealed. The cleaner and the purge both wait. The test's helper `cleanSegments` did not, and so removed a segment with a
record that a concurrent checkpoint, eviction or commit was about to link.

**Fix.** The helper calls `waitForLinks` after it has listed the segments, as the purge does. The workload and the checks are the same.

**Test.** `go test ./internal/store/pagestore -run ConcurrentUse` then passed in all of 857 runs on the same cores.
