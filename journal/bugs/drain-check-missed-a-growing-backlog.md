# The check after an outage missed a growing backlog, and still refused some that would have drained

**Found by** an independent test of [the previous fix](drain-check-refused-a-steady-backlog.md), in the models. After an outage of 7 s at 105% of the capacity, the first refusal came after 29.6 s, and that fix had removed two cases
from `TestBacklogOfAnOutageIsRefusedEarlyOrNotAtAll`. A sweep then showed late refusals from 103 to 108%, and up to 113% after 3 s. At half of the capacity with a cold cache, seeds 4 and 21 of 30 failed over 750 calls.

**Cause.** The check knew only the backlog's time at the recent rate. That is 7.6 s at 105%, and up to 8.9 s for the cold half load, so no tolerance separates them. The rate was also that of the proposals, which varies with the window's size.

**Fix.** The difference is that a cold cluster's rate is rising. The check now measures the certified work, and divides its rate from 3.5 to 5 s by the one before. It multiplies the recent rate by the square of that ratio, between 1 and 1.6.
The limit is the outage, and at most 6 s, with no tolerance.

My first guess was to compare the arrivals with the rate. That ratio is 0.64 to 1.15 for the cold half load, so it does not separate them either. The table has the runs in which each rule would refuse, computed from traces of the model without a check.
The model's capacity is 0.92, and "cold 2" is a cache that at first halves the speed.

| Rate; limit | 0.5, 7 s, cold 2, of 300 | 0.5, 8 s, cold 1.5, of 300 | 0.7, 7 s, of 30 | 0.8, 7 s, of 30 |
|---|--:|--:|--:|--:|
| Proposed; the outage and 1 s, as before | 16 | 1 | 0 | 28 |
| Proposed, times the ratio squared; the outage | 3 | 46 | 10 | 30 |
| Certified; the outage and 1 s | 60 | 0 | 0 | 29 |
| Certified, times the ratio; the outage | 4 | 0 | 0 | 30 |
| Certified, times the ratio squared; the outage | 0 | 0 | 0 | 20 |
| **That, and at most 6 s** | 0 | 0 | 4 | 30 |

Whole runs with 30 seeds follow. A cell has the runs with a failed call, those with a failure over 10.5 s after the outage, and the latest failure.

| Load, outage, cache | Before | Without the bound of 1.6 | **Now** |
|---|--:|--:|--:|
| 0.5, 7 s, cold 2 | 2; 0; 10.0 s | 0 | 0 |
| 0.6, 7 s, cold 2 | 30; 0; 10.0 s | The same | The same |
| 0.7, 7 s | 0 | 4; 0; 10.0 s | 4; 0; 10.0 s |
| 0.8, 2 s, cold 1.5 | 19; 1; 10.6 s | 8; 2; 11.3 s | 17; 1; 10.6 s |
| 0.8, 4 s | 23; 1; 10.8 s | 27; 1; 10.8 s | 27; 1; 10.8 s |
| 0.8, 7 s | 30; 2; 21.6 s | 30; 0; 10.3 s | 30; 0; 10.3 s |
| 0.875, 2 s | 0 | 1; 0; 10.1 s | 1; 0; 10.1 s |
| 0.875, 4 s | 30; 2; 11.6 s | The same | The same |
| 0.875, 7 s, cold 2 | 30; 0; 10.2 s | The same | The same |

With 600 seeds, the cold half load after 7 s failed calls in 25 runs before, and in none now. Without hedges, outages of 2, 3, 5, 6 and 7 s at 90 to 120% are all refused at 5.2 s or not within a minute.

**On real processes**, one voter on one vCPU of a busy guest had `large-app.json` at scale 0.001 in 256 MiB, and was killed for 5 s, which gave an outage of about 7.5 s. Both builds ran at once for 35 s. No compared answer was wrong.
The capacity varied from 2,500 to over 3,400 writes/s, so the runs near it rank neither build, and they did not record when the failures ended. A cell has the failed calls:

| Writes/s | Before | Now |
|---|--:|--:|
| 1,400 | 0; 0 | 0; 0 |
| 2,000 | 0 | 0 |
| 2,700 | 0; 20,729; 564 | 0; 300; 0 |
| 3,400 | 0; 30,207 | 0; 35,689 |

**Cost.** A backlog of over 6 s at a constant rate is refused again, although it might have drained: from 92% after 7 s without hedges, and in 4 of 30 runs at 0.7. A rate that rises by chance lets a backlog of up to 9.6 s pass, which leaves it to the rule for late writes.

**What remains.**

- After an outage of 1 s, loads of 102 to 108% are first refused after 20.6 to 5.6 s, because their wait is still below the normal 1.5 s at the check. At 101%, the backlog of an outage of up to 3 s passes the check, and by calculation is refused after over two minutes, like that load without an outage. `TestKnownIssueBacklogThatGrowsSlowlyIsRefusedLate` shows the first.
- After 8 s at half of the capacity, one call times out in 6 of 600 runs, with the same seeds as before. That is about 1.8 s after the outage, before any check. `TestKnownIssueLongOutageAtHalfTheCapacityFailsAnOldCall` shows it.

**Tests.** `TestBacklogOfAnOutageIsRefusedEarlyOrNotAtAll` has its former cases again, `TestBacklogOfAnOutageIsNotRefusedLateAtAnyLoadNearTheCapacity` has the sweep, and `TestBacklogPassesTheCheckWhileTheCacheWarmsUp` has the 30 seeds. All three fail without the fix.
