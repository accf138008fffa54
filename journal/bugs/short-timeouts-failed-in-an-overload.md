# Calls with short timeouts failed in a write overload

**Found by** the runs for [an earlier fix](expired-writes-hid-an-overload.md): with a timeout of 1 s, 236 of 3,000 writes/s succeeded. An account with a backlog and a timeout below 1.5 s got no refusal.

**Cause.** The queue dropped a write only once its calls had timed out. A full window delays a receipt by another 0.8 s, so the voters executed writes for which nobody waited any more. And a drop closes no gate.

**Fix.** A write is late if its calls time out before its receipt, which the window predicts. A late write is refused in an overload, or if its account has a backlog. If all are late, the window drains until they are not.
The queue also keeps the sum of the allowances without a backlog, so no block scans it, after a drop or an outage.

The model's share of the capacity, with the first seed:

| Rule | 500 ms, at 1.2; 3 times the capacity | 750 ms | 1 s |
|---|--:|--:|--:|
| Before | 0.33; 0.44 | 0.34; 0.46 | 0.51; 0.72 |
| Predict only in an overload, and only if the queue exceeds a block | 0.44; 0.52 | 0.63; 0.77 | 0.86, but 0.41 with the next seed; 0.91 |
| Always if the queue exceeds a block | 0.15; 0.55 | 0.82; 0.87 | 0.87; 0.90 |
| **Whenever the prediction is 350 ms or more** | 0.64; 0.57 | 0.84; 0.85 | 0.85; 0.90 |

Short timeouts keep the queue below a block, so its length is the wrong signal. With 200 ms in place of 350, calls of 300 ms lost a fifth of their successes below the capacity. A margin of 1.25 in place of 1.5 gave 0.76 for 750 ms at three times.

One voter on one vCPU of a busy guest, with `large-app.json` at scale 0.002 on disk in 256 MiB, got 6,000 writes/s. Both versions ran at once, and none of their 450 compared answers each was wrong:

| Timeout | Successful writes/s before | After | Timeouts in 15 s before | After |
|---|--:|--:|--:|--:|
| 10 s | 2,276; 2,192; 2,193 | 2,430; 2,439; 2,124 | 0 | 0 |
| 1 s | 1,163; 1,560 | 2,198; 2,241 | 13,052; 11,368 | 810; 0 |
| 500 ms | 144 | 1,040 | 28,581 | 8,167 |

**Cost.** While the window is over half full, a write with less than 0.5 to 1.2 s left is omitted although it might have succeeded. In a slight overload the late writes are dropped and time out, because the queue stays short.

**Tests.** `TestCallsWithShortTimeoutsKeepMostOfTheCapacityInAnOverload`, `TestLateWriteIsRefusedOnlyForABacklogOrInAnOverload` and `TestForecastAfterAStallIsAtMostThatOfAFullWindow`.
