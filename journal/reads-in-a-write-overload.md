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

**Why it is not fixed.** I considered pausing the window while a share of the voters reports a lag, and did not build it. It would let a slow or lying minority throttle the
writes, which the promises forbid and `TestSlowMinorityDelaysNoOtherReplica` checks, and it is a second controller on the window that only a fleet could validate.

**A lead.** `faultcheck run --kinds heavy-queries,write-overload --read-rate 30 --write-rate 100` makes each write take 30 ms. Clients then saw no new height for 3.4 to 6.4 s, in
five of five runs, two of them before the changes to intake. The smallest window, 14 KiB, may take that long to execute. I did not trace it. The default rates passed.

**Test.** `TestKnownIssueWriteOverloadStopsTheReadsOfASlowerVoter`. It also requires that new clients that know every replica complete their first reads.
