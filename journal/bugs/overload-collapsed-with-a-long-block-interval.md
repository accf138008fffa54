# A write overload collapsed with a long block interval

**Found by** an independent test: with a `block_interval` of 500 ms, an overloaded replica took 721 writes/s, against 9,042 with 100 ms.

**Cause.** In an overload, the queue refused a write after 200 ms. If the writes of an interval exceeded one block, most of the rest were older than that, and were refused although the window had room for the next block at once.
The gate admits about one write for each result, so each such refusal lowered the number of writes in flight.

**Fix.** That wait is at least the block interval. [flow-closed-loop.md](../flow-closed-loop.md#long-block-intervals) has the options.

The shortest interval lost capacity for another reason. While the window had no room, the leader proposed an empty block every 20 ms, which every replica executes. Those now keep the default interval.

One voter on one vCPU with a `write_cost` of 200 µs, offered 12,000 writes/s for 6 to 10 s after as long a warm-up:

| Interval | Before | After |
|---|--:|--:|
| 500 ms | 4,000; 2,098; 4,251, and 2,242 in a longer run that ended below 1,000 | 4,342; 4,345; 4,414 |
| 300 ms | | 4,400 |
| 100 ms | 4,262 | 4,314 |
| 20 ms, on a quiet machine | 3,410; 3,462, with only the first change | 4,249 |
| 20 ms, on contended cores | 2,463; 2,999; 2,356; 2,530 | 2,628; 3,511; 3,163; 2,261 |

So 90% of the capacity at 20 ms rests on one run.

**Cost.** With an interval above 200 ms, a refusal in an overload takes up to that interval.

**Tests.** `TestOverloadKeepsTheCapacityAtEachBlockInterval` and `TestLeaderWithoutRoomProposesEmptyBlocksAtMostAtTheDefaultInterval`, in simulated time.
