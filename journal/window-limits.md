# Limits of the window that no constant removes

**Found by** a review of the recorded limits and of the tests that had been eased. All figures are from the model in internal/replication/flow.

1. If the capacity falls to a sixth of the load, a block can take 3.5 s to its certificate (29 of 12,000 runs exceed 3 s).
2. Writes are refused below the capacity after certificates become 1.4 s later or more, and when a load of 5,000 writes/s starts on 1,000 voters.
3. The scenario "overload with pauses" first required 85% of the capacity over 20 s. It gives 84.9% in one of its 100 seeds, whose pauses leave 87.8%.

**Attempts.** Each row changes one constant. The last column counts the scenarios of `TestWindowScenarios` that then fail.

| Change | 1: worst burst of 2,000 | 2: refusals on 1,000 voters | 3: worst seed | Failing |
|---|---|---|---|---|
| None | 3.48 s | 16,813 | 84.9% | 0 |
| A queue of 3 intervals, not 3.5 | 2.84 s | 21,358 | 84.8% | 1 |
| Of 2.5 | 2.70 s | 35,911 | 85.4% | 5 |
| Of 4 | 3.92 s | 12,426 | 85.3% | 7 |
| A payload is overdue after 1 horizon, not 1.25 | 3.15 s | 16,813 | 84.6% | 2 |
| After 1.35 | 3.48 s | 16,813 | 86.0% | 0 |
| After 1.5 | 3.60 s | 16,813 | 87.1% | 3 |
| The rate decays over 4 horizons, not 3 | 3.63 s | 16,637 | 85.1% | 2 |
| A lowest rate of 160 KiB/s, not 40 | 6.03 s | 4,148 | 84.9% | 8 |
| Of 640 KiB/s | 14.75 s | 0 | 84.9% | 10 |

An overdue time of 4/3 horizons passes every test and restores case 3. I did not keep it, because the runs of case 1 that exceed 3 s rise from 29 to 43. That time is a promise, and 1% of an overload's throughput is none.

**Why 1 and 2 conflict.** Until a certificate arrives, the leader cannot tell a long delay from slow execution, and a committed block cannot be withdrawn. Whatever it admits in that time takes k times as long if the capacity has
fallen to 1/k. A window that admits the load in case 2 therefore breaks the 3 s in case 1, and even one block of 100 ms breaks it above a k of 30. The window prefers the refusal, which loses nothing and which clients retry.

**Tests.** `TestKnownIssueSteepLossOfCapacityDelaysACertificate`, `TestKnownIssueWritesAreRefusedBelowTheCapacity` and `TestKnownIssueShortOverloadWithPausesLosesThroughput`. The last restores the first limits for the other 99 seeds.
