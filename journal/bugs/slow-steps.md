# Steps of jobs were as large on a slow machine

**Found by** the fault check: with four replicas of 128 MiB on 3 vCPUs, 21 blocks of a schema change took 3.0 to 4.0 s to a read ([job-pacing.md](../job-pacing.md)). A later run of it had 266 MiB resident.

**Cause.** A step aimed at 4 MiB of work and could have 16 MiB, on any machine. In a cache of 46 MiB, a usual step replaced 20 MiB of pages, and the largest 70 MiB, which took the slabs to 114 MiB.

**Fix.** In rules version 3, the payload's flag for jobs is a divisor of the step's items, and a step may have twice its target, not four times. The leader derives the divisor from the latency
that the last step added to that of other blocks. The whole latency would shrink steps on slow links, where that gains nothing. The divisor is also at least 512 MiB over `memory`.
After the run below, the divisor was changed to rise only after a step of twice the target, because a fixed cost just above the target would have driven it to its maximum.

`faultcheck run --scale 0.1 --memory 128MiB --read-rate 5 --write-rate 200 --kinds schema-change`, on 3 vCPUs and tmpfs, one run each:

| | Longest time to a read | Longest time without a certificate | Largest slabs or process | Change and change back |
|---|--:|--:|--:|--:|
| Before, the first 3 minutes | 1.6 s | 1.6 s | 114 MiB of slabs | Stopped |
| After | 1.4 s | 0.6 s | 236 MiB resident | 576 s |

This machine was faster than the first, so the 3 s were not exceeded before the fix either. One replica of the first run ended after 41 s without a message, for an unknown cause. Unit tests shared the cores of both runs.

**A second reading of the pacer** found that the pause after a step was as long as its latency, also if that was an outage. With a quorum of 3 of 3, a voter that is down for an hour can leave the leader in place,
and a deletion would then stand still for another hour. The pause is now at most 10 s. A new leader that executes its predecessor's step takes that for its own, and can start one step early; that stays.

**A second reading of the rule that a block above 1,024 writes stays one group** found no fault. The limit depends only on the payload, and never exceeds the block's 128 MiB. In such a block one write
may have more than 64 MiB and one account more than its share, as the page on the work limit says. Only a leader with over 512 MiB proposes that many writes.

**Tests:** `TestStepsShrinkOnlyIfTheyAreSlowOrTheMemoryIsSmall`, `TestJobsRegainTheirSpeedAfterAnOutageDuringAStep` and `TestStepDivisorDividesTheItemsOfAStep`.

**Cost:** a change of the payload, and more steps on a slow or small replica. The leader's `memory` counts, so a follower with less gets larger steps than it would choose.
