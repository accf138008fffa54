# One account's backlog fails the calls of others that have short timeouts

**Found by** runs for a lead, which said that 2 to 3% of such calls time out beside an import. [The fix for short timeouts](short-timeouts-failed-in-an-overload.md) caused it.

**Symptom.** One voter had an injected cost that gave it a capacity of 400 writes/s. One account sent 1,200 a second, and others 20 a second with each timeout. Of 240 calls, these timed out in three runs:

| Timeout | 39b53940 | Before | With the first fix |
|---|--:|--:|--:|
| 1.1 s | 0 | 240; 240; 240 | 0 |
| 1.3 s | 0 | 90; 90; 94 | 0 |
| 1.5 s | 0 | 0 | 0 |

Beside `proofjoin import` of small posts, without an injected cost, none timed out in any version: three runs on one core and one on five.

**Cause.** The backlog keeps the window full, so the forecast is 1.2 s with its margin, although a receipt takes under 1.1 s. Dropping a write does not drain the window, since the backlog takes its room.

**First fix.** The queue ignores the forecast for a write that would delay only backlogs, unless the queue is overloaded.
The model's other tests pass with it. Beside the same backlog, 500 calls a second with a timeout of 1 s had under 200 successes of 6,000 with or without it, and with 1.5 s about 3,900.
An overload with timeouts of 500 ms and no backlog had 3,513 to 3,802 successes with it, and 3,909 to 4,074 without, in three runs each; other series without it ranged from 3,731 to 4,200.
It adds a condition to the queue, whose last changes each caused another bug. It was applied nevertheless, because one account could fail every such call of the others, which 39b53940 did not allow.

**That caused another bug**, which an independent test found. Writes that could not be in time took the room in which the backlog would have drained, so after one account's burst of 3 s, no call with a timeout of 500 ms succeeded again.

**Fix.** The queue omits only the forecast's margin for such a write.

| 300 calls a second with 500 ms, at a capacity of 400: successes of 9,000 | 1 voter | 4 voters |
|---|--:|--:|
| 39b53940 | 725 | 673; 708 |
| Before both | 5,005 | 4,894; 5,239 |
| Without the forecast | 838 | 816; 819 |

Without only the margin, two runs had 5,052 and 4,963. Beside a lasting backlog, 233 and 237 of 240 calls with 1 s succeeded, and all with 1.2 s.
The backlog's own client times out as before both fixes. In one scenario it stayed at 40 of 100 successes a second, which was not traced.

**Tests.** `TestBacklogFailsNoCallWithAShortTimeout`, `TestWriteThatCannotBeInTimeIsNotProposedBesideABacklog`.
