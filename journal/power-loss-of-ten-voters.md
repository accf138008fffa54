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
3.7 to 9.4 s, and reads failed at a higher rate than during it. Its load of 150,000 feeds/s on cold caches was not repeated, and no change was tried, since promise 6 assumes the capacity.

`TestKnownIssuePowerLossNearTheCapacityFailsReads` shows the limit in simulated time: 60 endpoints carry a load that 50 cannot.
