# One account filled the leader's queue

**Found by** an independent test of the server's fixes.

**Symptom.** One account sent requests of 1.9 MB, with writes of halving size and one of its recovery key. The writes of all other accounts waited for seconds or timed out.

**Cause.** Fairness decided only the order of the queue. Its memory went to whoever came first, and a full queue refused the arriving write, as an overload of the whole cluster.
The gate did not hold the flood back, because it admits a request for any one of its keys.

**Fix.** An account's write is queued only if that leaves as many bytes free as the account already has. One account gets at most half, and k accounts leave about 1/2^k at worst.
Evicting from the largest backlog would need an index by size, and refusals to other requests from within `Add`.

At 100 requests/s on 3 cores, 8 of 25 other writes failed before, and the median took 7.4 s (one run). Now none of 516 and of 528 fails, and the slowest takes 200 ms.

**Test.** `TestBacklogsLeaveMemoryForOtherAccounts`. `TestQueueAndItsBlocksAreBounded` now fills the queue from many accounts, with the same expectations.

**Cost.** One account alone can queue half as much: 16 MiB on the smallest replica.
