# Small writes waited behind the deferred writes of many accounts

**Found by** an independent test of the work limit as a lead, and reproduced with [updates under a unique index](unique-claims-stalled-blocks.md).

**Symptom.** While blocks rejected one `too_expensive` write from each of 48 accounts, another account's small write took 7.1 s in one run, and timed out after 10 s in another.

**Cause.** Deferred writes are first in the next block unless their account has a backlog, and that needs a quarter of the queue. None of the 48 had one.
They used up the attempts of each block, so the small write was deferred with them until the last had a result.

**Fix.** For 1 s after a deferral, as after a refusal, 8 KiB are enough for a backlog. That includes new writes, which could otherwise starve the deferred ones.
An account with a queued write outside a backlog is exempt, because that write would overtake and supersede the deferred one.

The slowest small write of the two loads then took 2.0 and 3.7 s. With 48 accounts that never stop, it took up to 6.8 s, and none failed. It still waits for the blocks that are already committed.

**Tests.** `TestLargeDeferredWritesOfManyAccountsFollowOnlySmallWrites` and `TestDeferredWritesPrecedeAQueuedWriteOfTheirAccount`.

**Cost.** While blocks defer writes, accounts with over 8 KiB in the queue get only the capacity that the others leave. The queue still counts bytes, so expensive writes below 8 KiB keep their position.
