# A wait behind one account's backlog counted as an overload

**Found by** an independent test of the fixes for [unique claims](unique-claims-stalled-blocks.md) and [deferred writes](small-writes-waited-behind-deferred-ones.md).

**Symptom.** One account kept 256 writes in flight, each with 150 operations on a document with 256 values under a compound unique index.
Other accounts sent 500 puts of 100 bytes and 5 of 10 KB a second, and up to 24% of those timed out.

**Wrong guess.** The flood seemed to use up a block's attempts, so that the block deferred everyone. In a trace of each block of a run, no write of another account was deferred.

**Cause,** from a trace of each write. The window counts bytes. Cheap puts raise its rate, and the flood then fills it with writes of 7.9 KB and 14 MiB of work each.
One such window stayed closed for 2.5 s. Its blocks took at most about 1 s each, so the queue saw no stall of that length. It refused the puts that had waited, and entered an overload:
it refused 1,717 more after 200 ms, the gates refused their retries, and the clients backed off until their timeout.

**Fix.** The first block that is 1 s or more after the last proposal of a backlog's write counts that time as a stall, which the queue already adds to the longest wait.
No write outside a backlog was queued after that proposal, so the wait shows no overload by the others.

| Four voters on 4 cores of a loaded machine, 60 s | Others' timeouts before | After | Others' slowest write after |
|---|--:|--:|--:|
| 256 in flight | 7,114 of 30,174 | 0, 0 and 1 in three runs | 4.5, 7.0 and 10 s |
| 128 in flight | 3 | 0 | 2.9 s |
| 32 in flight | not run | 0 | 2.7 s |
| 256 in flight, 100 small puts a second | 12 | 0 | 3.7 s |

**Tests.** `TestExpensiveWritesOfOneAccountCauseNoRefusalForOthers` runs the queue, the window and the machine in simulated time, and had about 2,400 refusals before.
`TestWaitBehindABacklogIsNoOverloadButALongerWaitIs` checks that an overload is still refused.

**Cost.** After a backlog, the first refusal of an overload comes later by the stall, which is 1 s or more. The flood's own writes also wait longer for their refusal.
The puts that are no longer refused raise the window's rate: in the simulation, the longest time to a certificate rose from 2.4 to 3.3 s. On real processes it was 2.3 to 3.5 s before, and 2.3 to 4.2 s after.

**Open.**

- The window still counts bytes, so a certificate can take over 3 s: `TestKnownIssueExpensiveWritesAmongCheapOnesDelayACertificate`.
  Weighting each account's bytes by its earlier work was considered and not built. It raises the rate in bytes, which the next account without an estimate could fill.
- A put of 10 KB can count as a backlog, and then follows the flood's deferred writes. One was refused after 4.4 s, and took the 7.0 s above.
  The one timeout was also such a put, in a run without a trace. That run had 3.3 s without a new root, and its slowest small put took 4.4 s.
  `TestKnownIssueLargeWriteTimesOutBehindExpensiveWrites` adds such writes to the simulation for 90 s. One takes 10.4 s, mostly because one certificate takes 9.5 s.
  That exceeds the longest wait, so 9,389 small puts are refused too. Not counting the added write toward a backlog gave 7.7 and 7.6 s in that one run.
  It was not kept: the window is the main cause, and each of [many accounts](small-writes-waited-behind-deferred-ones.md) could put a write of any size ahead of the small ones.
- With 48 accounts that each keep 4 such writes in flight, 5 to 64% of the others' writes timed out before, and 0.1 to 58% after, in four runs of 30 s each:
  `TestKnownIssueExpensiveWritesOfManyAccountsCauseRefusalsForOthers`.
