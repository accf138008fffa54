# One round of large reads exceeded twice the smallest `memory`

**Found by** an independent test of [the fix for replaced large documents](execution-cached-leaves-above-the-limit.md).

**Symptom.** Four imports that replaced 4,000 documents of 128 KB took a replica with `memory` 128 MiB to 276 to 316 MiB.

**Cause.** Beside the documents of one write, heap profiles show two parts:

- A round of reads decided for all its leaves, before it read any, whether they enter the cache. The pool then had 114 MB, with a limit of 46 MiB.
- A batch had 32 records of any size, so the buffers of the concurrent batches took 23 to 46 MB.

**Fix.** Each leaf checks the pool again when it is built. A batch of large records has about 512 KiB.

| Change | Peak resident MiB, on 4 vCPUs |
|---|---|
| The check alone | 270, 252, 271, 254 |
| **Both** | 207, 221, 230, 220, 213 |
| Both, with `GOMAXPROCS` 32 | 237 |
| Both, with 8,000 documents of 60 KB | 199, 202, 198 |

**Tests.** `TestOneLookupStopsCachingLeavesOnceItExhaustsThePool` and `TestLookupBuffersFewLargeLeavesAtOnce`.

**Cost.** A round whose records average over 16 KiB has fewer disk reads in flight. The imports took 3.2 to 4.0 s, and 4.1 s before.

**Later.** Consecutive writes that each check 500 such documents reached 254 and 274 MiB. One block holds its 64 MB until its commit, while the next reads as much.
The work limit is the same on all replicas, so it cannot follow `memory`. [An executed block now drops what it has only read](../metering.md#memory-of-two-blocks).
