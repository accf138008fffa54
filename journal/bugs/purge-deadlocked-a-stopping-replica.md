# A purge deadlocked a replica that was stopping

**Found by** an independent test of takedowns under large writes, with a state larger than the cache. No release had it.

**Symptom.** After SIGTERM, the process never exited in 7 of 9 runs. A replica that chose a state sync hung likewise.

**Cause.** The cleaner holds its lock while it waits for a commit to free memory, and only the store's `Close` cancels it. A purge waited for that mutex
regardless of its context, and the replica made no more commits and waited for the purge before `Close`. `Preload` takes the same lock.

**Fix.** The lock is a semaphore that each caller acquires under its context. Letting the cleaner continue without commits would exceed the memory limit, and delay the stop by its whole pass.
The independent test's script hung before the fix, and all five of its stops ended after it.

**Test.** `TestCanceledCallsDoNotWaitForACleanerThatNeedsACommit`.

**Cost.** None expected, and not measured.
