# A power loss of 10 of 60 voters delayed writes and failed reads (partly open)

**Found by** the fleet's run `60-faults`: one second had a write p99 of 3.3 s, and 781 reads failed. The target is no failed call, a write p99 of 3 s in each second, and serving within 30 s.

**Method.** Sixty voter processes shared 8 vCPUs with four generators, with `social.json` at scale 0.001. Each had its own network namespace and a FUSE disk. The router dropped all packets to the leader and
9 others, which were then killed. After 16 s they started with new network stacks and without any unsynced write. A run repeated that every 28 s.

| Build | Block interval | Feeds/s, writes/s | Power losses | Worst second's write p99 | Failed calls | All ten serve after |
|---|--:|---|--:|--:|--:|--:|
| bbfbd88 | Default | 500, 100 | 2 | 2.5 s | 0 of 37,019 | 6.9 s |
| Now | Default | 500, 100 | 2 | 2.0 s | 0 of 37,019 | 6.7 s |
| bbfbd88 | 450 ms | 1,000, 200 | 2 | **3.8 s**; over 3 s in 1 loss | 0 of 73,929 | 3.6 s |
| Now, with hedges to random endpoints | 450 ms | 1,000, 200 | 4 | **3.7 s**; over 3 s in all 4 | 0 of 141,267 | 4.7 s |
| Now | 450 ms | 1,000, 200 | 8, in two runs | 2.7 s | 0 of 281,980 | 4.7 s |
| bbfbd88, short of CPU | Default | 1,000, 200 | 2 | **10 s** | **153** of 73,929 | 24 s |
| Now, short of CPU | Default | 1,000, 200 | 2 | **5.5 s** | **337** of 73,929 | 21 s |

No run lost a write or gave a wrong answer. The interval of 450 ms saves CPU time, and raises the median write from 0.20 to 0.45 s. The fleet's took 0.29 s.

## The writes: fixed

**Cause.** A write's hedge starts after three times the mean latency, and the next after twice that delay. In bbfbd88 both went to random endpoints. Until a client had penalized the silent ones, about 1 write in 40
met two of them in a row, and took ten times the mean latency (both computed).

**Fix.** Hedges now [go to the last responders](first-write-searched-twice.md). The fourth row removes only that. The slowest single write of the fifth row still took 3.8 s.

**Test.** `TestHedgeOfAWriteGoesToTheEndpointThatServesReads`.

## The reads: open

Calls failed only in the last two rows, where the restarted ten took CPU time that the others needed. In the last row, read p99 was over 2 s before any fault. The fleet was overloaded before its fault too: read p99 was
3.7 to 9.4 s, and reads failed at a higher rate than during it. Its load of 150,000 feeds/s on cold caches was not repeated. Promise 6 assumes the capacity.

`TestKnownIssuePowerLossNearTheCapacityFailsReads` shows the limit in simulated time: 60 endpoints carry a load that 50 cannot.

A load of 108% for 16 s leaves a backlog of only 1.3 s, so no read would have to fail. Two policies of the Go SDK, both made for a lasting overload, fail some anyway. Nine changes were tried, and none was kept.

The real runs below had six non-voters, each limited to a share of one core, and 2,700 feeds/s for 26 s from `bench`. Two of the six were paused for 16 s. The machine was shared, and the capacity varied by about a fifth.

### The retry budget

In that test, replicas shed at once. Every failed read ends within moments, after its refusals found the retry budget empty. Failed reads in simulated time, of 1,000 a second, as means of 1 to 3 runs:

| Policy | The test | A loss of 16 s in 30 s | A loss of 40 s | Why it was not kept |
|---|--:|--:|--:|---|
| Now | 413 | 1,018 | 2,669 | |
| No budget while an untried endpoint is healthy | 416 | 1,006 | 2,696 | No gain |
| A backoff of 0.5 to 1 s before a paid retry | 287 | 923 | 2,553 | Little gain; p99 rises from 0.12 to 1.07 s at three times the capacity |
| No budget | 0 | 77 | 392 | 18.5 requests for each call when all replicas shed |
| Wait for budget or a healthy endpoint | 0 | 2,206 | 2,994 | Fails more reads, and two overload tests |
| Wait for budget or a probe | 0 | 751 | 1,881 | Passes the test only because its load ends after 10 s. Each failure takes the whole timeout, and real runs failed 3,664 and 7,870 reads |

### The order of the queue

In the real runs, no read failed for the budget. 97% of the failures were reads that timed out in the client's queue without any attempt. Once one has waited 100 ms, the newest go first,
so the oldest starve for as long as the queue is not empty. That needs no fault: a pool of workers that is five times `MaxInFlight` does it too (`TestKnownIssueNewestFirstQueueStarvesReads`).

The simulated columns have 30,000 reads at 90% of the capacity of six endpoints, one of which is silent for 16 s.

| Order | Failed real reads of 70,029, two runs | Simulated, timeouts of 10 s | Of 700 ms | Half of each | Why it was not kept |
|---|---|--:|--:|--:|---|
| Now | 2,296; 2,765 | 487 to 926 | 1,172 | 768 | |
| Oldest first until one has waited 5 s | 0; 0 | 0 | | | At three times the capacity, the median answer takes 3.4 s, not 0.26 s |
| Every fifth slot goes to a read that has waited 7 s | 12; 18 | 0 | | | At three times the capacity, 5% more reads fail |
| Oldest first while the queue can drain in 2 s | 0; 0 | 0 | 13,323 | 5,596 | Reads with short timeouts get their slots too late |
| The same, in a fifth of the remaining time of the oldest and the newest read | | 0 | 1,185 | 984 | See below |

The last is the most promising. It estimates the time to drain as the queue's length times the mean latency, divided by the slots. It failed more reads with mixed timeouts, doubles the median latency with those of 10 s,
and was not run on real processes or under the fault check's `overload`.

[The new transport](../client-transport.md) has since fixed the order of the queue, for waits of up to 625 ms.
