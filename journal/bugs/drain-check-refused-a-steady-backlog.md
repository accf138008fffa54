# The check after an outage refused a backlog that would have drained

**Found by** a review: `TestCrashAtHalfTheCapacityFailsNoCall` passed only because its cost of a request had been lowered from 0.3 of a write to 0.25. With 0.3, a cold cache and an outage of 7 s failed about 600 calls at half of the capacity.

**Cause.** 5 s after an outage, the leader refused a backlog that took over 6 s at its recent rate. That limit ignored the outage. A cold cache and the hedges hold the backlog of 7 s at about 7 s until then, and it drains afterwards.
The same limit kept the backlog of a shorter outage although it was growing, which failed calls long after the restart.

**Fix.** The limit is the outage's own length plus 1 s, so the check refuses a backlog that has grown. A cell has the runs of 30 in which a call failed, and those with a failure over 10.5 s after the outage. The model's capacity is 0.92.

| Limit | 0.5, 7 s, cold 2 | 0.5, 8 s, cold 1.5 | 0.7, 7 s | 0.8, 4 s | 0.8, 7 s | 0.875, 4 s | 0.875, 7 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 6 s, as before | 22; 0 | 27; 0 | 30; 0 | 5; 5 | 30; 0 | 30; 9 | 30; 2 |
| 8 s | 2; 0 | 1; 0 | 0; 0 | 5; 5 | 30; 2 | 30; 24 | 30; 2 |
| The outage and 0.75 s | 4; 0 | 1; 0 | 0; 0 | 28; 1 | 30; 1 | 30; 2 | 30; 2 |
| **The outage and 1 s** | 2; 0 | 1; 0 | 0; 0 | 23; 1 | 30; 2 | 30; 2 | 30; 2 |
| The outage and 1.5 s | 0; 0 | 1; 0 | 0; 0 | 7; 1 | 30; 13 | 30; 3 | 30; 2 |

I also let the check spare the calls that began in the outage, so that they would not be retried until their timeouts. It halved the timeouts with a warm cache. With a cold one, up to 40% more calls failed, until 12.6 s.

**That alone was wrong on real processes.** Four voters near their capacity had only 4.9 to 7.1 s of work in the leader's queue at the check, while their calls were timing out. The rest was at the clients or in the intakes, or had timed out.
Two such runs passed the check and failed calls until 14 and 20 s. The rule that an expired write ends the recovery missed them too, because those writes were proposed in time and only their receipts were late.
So that rule now applies from 3.5 s on, to a next write that is [late](short-timeouts-failed-in-an-overload.md). With 1.5 times that margin from 3.5 s, or with a margin of 2 s from 5 s, the model failed calls at half of the capacity.
[The real runs](../outage-backlog.md#on-disk-with-compared-answers) followed.

**Cost.** At 0.8, an outage of 4 s now fails calls in 23 runs, not 5, though in time. A backlog of 7 s that does not grow is kept, with its latency.

**What remains.** The test has three seeds, and 2 of the first two columns' 60 runs still fail with this rule. The rate of 1.5 s has an error of about one block, and a later check would miss the 10 s.

**Tests.** `TestCrashAtHalfTheCapacityFailsNoCall`, with 0.3 again, and `TestBacklogIsRefusedEarlyIfItsCallsWouldTimeOutBeforeTheirReceipts`. `TestBacklogOfAnOutageIsRefusedEarlyOrNotAtAll` required the refusal of a backlog of 7 s at 95% and at 100%, which without hedges fails no call if it is kept.
This fix changed it to require none at 95%, and an early one for two backlogs that grow. That was less strict, and [the next fix](drain-check-missed-a-growing-backlog.md) restored both cases and replaced the limit.
