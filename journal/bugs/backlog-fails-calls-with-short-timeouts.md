# One account's backlog fails the calls of others that have short timeouts

**Found by** runs for a lead, which said that 2 to 3% of such calls time out beside an import. [The fix for short timeouts](short-timeouts-failed-in-an-overload.md) caused it.

**Symptom.** One voter had an injected cost that gave it a capacity of 400 writes/s. One account sent 1,200 a second, and others 20 a second with each timeout. Of 240 calls, these timed out in three runs:

| Timeout | 39b53940 | Before | With the fix |
|---|--:|--:|--:|
| 1.1 s | 0 | 240; 240; 240 | 0 |
| 1.3 s | 0 | 90; 90; 94 | 0 |
| 1.5 s | 0 | 0 | 0 |

Beside `proofjoin import` of small posts, without an injected cost, none timed out in any version: three runs on one core and one on five.

**Cause.** The backlog keeps the window full, so the forecast is 1.2 s with its margin, although a receipt takes under 1.1 s. Dropping a write does not drain the window, since the backlog takes its room.

**Fix.** The queue ignores the forecast for a write that would delay only backlogs, unless the queue is overloaded.
The model's other tests pass with it. Beside the same backlog, 500 calls a second with a timeout of 1 s had under 200 successes of 6,000 with or without it, and with 1.5 s about 3,900.
An overload with timeouts of 500 ms and no backlog had 3,513 to 3,802 successes with it, and 3,909 to 4,074 without, in three runs each; other series without it ranged from 3,731 to 4,200.
It adds a condition to the queue, whose last changes each caused another bug. It was applied nevertheless, because one account could fail every such call of the others, which 39b53940 did not allow.

**Test.** `TestBacklogFailsNoCallWithAShortTimeout`.
