# Repeated elections kept the window too small

**Found by** an independent test of the fix for [elections that multiplied the window](elections-multiplied-the-window.md).

Four voters on links of 100 ms had a light load, and the current leader was paused for 1.5 s, ten times. 3 to 4% of the writes timed out, and 26 to 29% when four clusters shared four vCPUs.

## Cause

A new leader guessed its rate from the sizes of recent blocks, which reflect the previous window and not the load. It also started with a delay of 0, so its horizon of 350 ms was below the certificate latency of 420 to 700 ms.
In the traces, it measured the delay about when its term ended.

## Fix

Nothing is guessed. Each heartbeat carries the leader's rate, delay and uncertified bytes, and the next leader continues from them. The model got elections, link stalls and pauses first. Worst of 100 seeds:

| The new leader takes | Refusals of a light load with certificates of 450 ms; of 650 ms | Latency in an overload with handovers, on fast links |
|---|---|---|
| The sizes of recent blocks (before) | 73; 0 | 1.1 s |
| The rate, and a delay of at most 250 ms | 0; 1,547 | 1.9 s |
| The rate, the delay and all uncertified bytes | 21; 1,409 | 0.75 s |
| The same, less what that rate executes during the election (**chosen**) | 0; 0 | 0.75 s |

That deduction was wrong at the minimum rate, which is no measurement. With writes of 25 ms on real processes, each term added 2 s of execution, and a write took up to 15.7 s to a read. So a leader at the minimum rate
reports a rate of 0 until one of its own blocks is certified.

A first version sent the estimate in appends too. 8 of 40 seeds of the simulated [loaded partition](new-leader-filled-its-link.md) then exceeded 3 s, against 3 before and 2 now. The longer appends change the whole course
of a seed, so that may have been chance. With heartbeats alone, over half of the seeds have the same gap as before.

Not built: a window on every follower, fed by the blocks that it receives. After a pause, a follower gets blocks and certificates in a burst, and would overestimate the rate.

| Real processes, four or five clusters on four vCPUs | bbfbd88 | Before | After |
|---|---|---|---|
| The script: writes of 5,039 that time out | 19, 0 | 1,287, 1,442 | 0 in five runs |
| Six pauses of the leader in an overload: time to a read | 6.1 s | 1.8 s | 1.7 to 2.0 s |
| Ten pauses in an overload of writes of 25 ms | Roots over 40 s old | 4.8 to 6.3 s | 4.2 to 4.7 s |
| Terms of 0.5 s, links of 50 ms, writes of 2 ms: writes of 4,141 that time out | 36 | 1,157 | 552, 201 |

Except in the third row, the last column includes builds without the rule for the minimum rate.

## Cost

A heartbeat has about 10 more bytes, within peer protocol 3.

## Open

The last two rows. In the third, two smallest windows hold over 4 s of execution. In the fourth, the rate grows once in a round trip, and a term has two. bbfbd88 does better there because it multiplies the rate at each election.

## Tests

The scenarios with elections in `TestWindowScenarios`, and `TestElectionKeepsTheSizeOfTheBlocks`. That test compared the first limit with the largest recent block, which was the removed guess. It now compares it with the previous
leader's last limit, with the same tolerance and also on slow links. `TestKnownIssueElectionsDelayAnOverloadOfExpensiveWrites` and `TestKnownIssueShortTermsFailWritesBelowTheCapacity` model the open cases.
