# Reads in a write overload (open)

**Found by** the fleet's runs, where 2.4% of the reads failed on 60 overloaded voters (fleet.md), and by the objection in client-clock.md that a new client's first read needs a commit.

**What I ran**, on 3 shared cores with `proofjoin bench`, and a new `proofjoin feed` process every 0.3 s. One run each:

| Overload | First reads that failed | Their median and longest time |
|---|--:|--:|
| 2,850 writes/s on four voters with a `write_cost` of 1, 1, 1 and 2 ms | 0 of 69 | 0.9 s, 1.3 s |
| 20,000 writes/s on four voters, limited by the processors | 0 of 65 | 0.9 s, 1.4 s |

Nonces bypass the leader's queue, and the window bounds what is ahead of them. So the first read did not fail at this size. I could not run 1,000 voters.

**What does reproduce** is the cause of the fleet's failures. The fastest quorum sets the write rate, so a slower voter falls behind and fails reads, until a state sync starts the cycle again. Clients that know other replicas lose only
that voter's read capacity. A client that knows no other fails.

## Two attempts to wait for the slower voter

In both, a voter that is 1 to 5 s behind the newest certificate tells the leader, which then proposes no write. Each second of overload permits 5 s of such a pause, so a slow or lying voter can lower the rate to a sixth at most.
They differ in what counts as an overload:

- **A:** the next write has waited 200 ms since the last pause, and no stall explains that. The test's 600 writers need such a rule, because they queue for less than the time after which writes are refused.
- **B:** the leader has refused a write at least 2 s after the last pause.

Three voters had a capacity of 200 writes/s by `write_cost`, and the fourth a half or a quarter of that. One client offered 600 writes/s for 3 s, and then the load of the table for 30 s. Another read from the slow voter alone, five times a second.
Each cell has the writes of the last 20 s that were acknowledged, and the share of all reads that failed. It is one run, on six vCPUs that were short of time for other work.

| Slow voter | Load | No pause | A | B |
|---|---|---|---|---|
| A half | 300%: 12,000 writes | 2,221; 82% | 1,783; 6% | 2,526; 42% |
| A half | 85%: 3,400 | 3,172; 75% | **1,773**; 1% | 3,366; 66% |
| A half | 70%: 2,800 | 2,800; 80% | **1,398**; 2% | 2,800; 30% |
| A quarter | 300%: 12,000 | 2,974; 86% | 1,767; 52% | 2,721; 87% |
| A quarter | 85%: 3,400 | 3,186; 86% | **1,212**; 34% | **2,214**; 57% |
| A quarter | 70%: 2,800 | 2,798; 83% | **2,311**; 43% | **2,410**; 64% |

A saves most reads of a voter with half of the capacity. But 10 to 30 s after the overload had ended, it still failed up to 64% of the writes of a load that the quorum can carry. The likely reason is that each pause
leaves a queue and retries, which permit the next pause. B does that less, and saves few reads. Neither saves the reads of the test's voter, which has a quarter.

**Why neither was kept.** One slow or lying voter would turn a short burst into lasting refusals for every client, which breaks promise 6. Without a pause, clients that know other replicas lose only that voter's read capacity.
No pause can be complete either: a load between the slow voter's capacity and the quorum's must be accepted, and that voter must then fall behind.

Not built: a pause only while a large share of the voters lags, which might help the fleet but not a single voter; and a lagging replica that passes reads to a peer, which adds no read capacity.

**Test.** `TestKnownIssueWriteOverloadStopsTheReadsOfASlowerVoter`. It also requires that new clients that know every replica complete their first reads.
