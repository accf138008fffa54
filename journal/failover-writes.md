# Three writes for a failover

## Problem

Six tests of known issues showed failovers above 3 s. After the timeout, five writes followed each other: the candidate's term, the votes, the library's empty first entry, the first block, and the record of signed headers.
The tests named their slowest seeds, and each change of a schedule had made those pass and others fail. So the rate of misses had to fall, not only those seeds. All figures are simulated.

## Changes

| Change | Why it is safe | Gain |
|---|---|---|
| The candidate requests votes while it stores its term, and holds the granted ones until that is durable | It cannot lead a term that a crash would let it lead again. The simulation checks that of every leader | An [earlier attempt](bugs/failovers-above-the-limit.md) measured it alone: from 3.5 to 3.13 s on slow disks |
| A new leader proposes an empty block at once, and its first append has both entries | The library builds the append. It is only told that each follower may be probed again | With the first row, from 3.50 to 2.70 s on slow disks, and from 2.37 to 2.05 s for a bare quorum |
| A voter that has rejected a real vote campaigns after 200 ms, not 1 s | It is only a pre-vote, which the new leader's leases ignore | In seed 28 of the loaded partition, the second term began 0.2 to 0.4 s sooner. No other measured gain |
| A voter runs for 100 ms after a pause before it campaigns, or else waits 1 s | It only delays a campaign | `busy_minority`: from 2 misses in 3,500 runs to none |
| The timeout of a term counts from the stored vote | The same | Replacing the leader with writes of up to 1 s: the median gap falls from 1.83 to 1.51 s. The misses stay at 1 to 3% |

The first two rows were not measured apart in this code.

| Scenario | Before: median, maximum, misses | After |
|---|---|---|
| A crash, with writes of 250 to 500 ms | 3.50 s, 4.95 s, 300 of 300 | 2.71 s, 2.92 s, 0 of 300 |
| A replaced leader, with writes of 0.5 to 1 s | 4.84 s, 9.07 s, 282 of 300 | 1.51 s, 4.52 s, 4 of 300 |
| The same, with 400 to 800 ms | | 1.17 s, 2.00 s, 0 of 300 |
| `busy_minority` | 1.13 s, 3.12 s, 1 of 300 | 1.09 s, 2.55 s, 0 of 3,500 |
| `slow_leader` | 1.80 s, 2.48 s, 0 of 300; earlier 3 of 5,500 | 1.81 s, 2.85 s, 0 of 3,000 |
| `bare_quorum_after_slow_links` | 2.37 s, 3.02 s, 1 of 300; earlier 4 of 1,000 | 2.10 s, 3.03 s, 1 of 1,000 |
| `gradual_partition` | 1.41 s, 3.05 s, 3 of 300 | 1.41 s, 3.58 s, 1 of 300 |
| The loaded partition | Earlier 2 of 100 | 2.28 s, 3.18 s, 2 of 60 |

The gain of `slow_leader` is within chance, and the two partitions have none. The 3,500 runs of `busy_minority` precede the last row of the changes.

## Not kept

| Attempt | Result |
|---|---|
| A rejected real vote nominates the rejecting voter | The nominee of seed 28 had just been cut off. A rule at the rejecting voters needs no message, and all of them try |
| A large cluster without certificates keeps at most 4 uncommitted blocks, so that the logs differ less | 2 of the 9 named seeds of the loaded partition missed, against 1 |
| The record of signed headers is written together with the block | Not built. The header is known only after the commit and the execution |

## Still open

Seed 91 of the bare quorum has a certificate of an earlier block after 2.1 s, and a majority serves one of the new leader after 3.025 s.

A loaded partition that spreads over 3.6 s. In seed 47, the old leader commits a few blocks whenever a route returns, and no certificate forms for 3.18 s.
In seed 28, the quorum has no complete routes until 0.5 s after the last machine has applied the partition, which is 2.7 s after the block's proposal.

Whether such a seed passes is partly chance. Without the last of the changes, seed 28 took 3.23 s and seed 47 passed. I then removed a second empty block that followed the first after 20 ms, which changed every schedule, and the two swapped.

## The trace of seed 28

Times count from the start of the partition, which spreads until 3.6 s.

| Time | Event |
|--:|---|
| 1.37 s | The leader proposes the block that will be late, so a read must have it by 4.37 s |
| 2.10 s | The leader applies the partition, but still reaches voters through machines that have not |
| 2.64 to 3.39 s | It commits ten blocks, none of which gets a certificate, and so renews the leases of some voters |
| 4.24 s | A leader is elected by all 76 voters of the quorum. A link that fails at 3.6 s is bypassed only after 500 ms of silence |
| 4.49 s | Its first commit. Most voters had to catch up by 7 or more blocks |
| 4.62 s | The certificate |

| Build, seeds 1 to 60 | Misses | Median, p90 and maximum of the gap or the time to a read |
|---|--:|---|
| Unaltered | 1 | 2.13, 2.60 and 3.25 s |
| After a stall, every commit renews a lease only for the time that its entries cover, not just the first | 2 | 2.13, 2.60 and 3.36 s |
| A link is slow after 400 ms of silence, not 500 | 0 | 2.11, 2.40 and 2.98 s |

With shorter leases the election of seed 28 came no sooner, so the routes are its limit.

The 400 ms are not kept. In the seeds 61 to 160, they missed once, with 3.21 s, against three times and up to 3.69 s; the median fell by 18 ms. One miss against four in 160 is within chance, so the former test would pass only by its seeds.
A status comes every 300 ms, so a pause of 100 ms would make a link slow, and that cost was not measured on real replicas that lack CPU.
