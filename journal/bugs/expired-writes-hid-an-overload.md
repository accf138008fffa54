# Expired writes hid an overload, so that every call timed out

**Found by** an independent test: one voter restarted, and got twice its capacity from 4.5 s after `/ready`. With a timeout of 5 s or 8 s no call succeeded and none was refused, for as long as the load lasted.
Calls that queued for a slot in the client timed out with the default of 10 s too. It probably also explains the two slow runs after a restart in [load-cost.md](../load-cost.md).
The model then showed the same without an outage, for calls that reach the leader with under about 1.3 s left.

**Cause.** The queue refuses by waiting time, and drops an expired write without a refusal. So if the calls have less time left than the allowed wait, no gate closes, and each block takes the writes that are about to expire.
After an outage that wait was 8.5 s until the queue was empty or refused a write, if the backlog had passed [its single check](../outage-backlog.md).

**Fix.** Three rules:

- **A.** After the check, a write that expires after waiting for 1.5 s ends the recovery.
- **B.** From 7 s on, the addition to the wait is at most the longest present wait.
- **C.** Dropped writes count as if they were still queued. The queue scales its longest wait by their work, and starts an overload if that exceeds the allowed wait.

I tried to replace the check, A and B by one rule, **D**: a write that expires after waiting for 1.5 s counts as a refusal. The table has the model's successful share of the capacity over 45 s at twice the load, with one seed:

| Outage; calls | None | A and B | D alone | B and C | **A, B and C** |
|---|--:|--:|--:|--:|--:|
| 7 s; timeout of 5 s | 0.14 | 0.68 | 0.63 | 0.68 | 0.68 |
| 7 s; timeout of 2 s | 0.05 | 0.65 | 0.65 | 0.61 | 0.65 |
| 7 s; 900 slots | 0.38 | 0.66 | 0.67 | 0.61 | 0.67 |
| 7 s; 600 slots | 0.39 | 0.39 | 0.68 | 0.58 | 0.62 |
| None; timeout of 1.2 s | 0.04 | 0.04 | 0.04 | 0.77 | 0.77 |
| None; 400 slots | 0.43 | 0.43 | 0.43 | 0.76 | 0.76 |

D misses the overloads without an outage. After a crash at 95% its failures last 13 s, not 11, and at half of the capacity with a timeout of 5 s it fails 1,275 calls, not 945. A hedge cost 0.05 in these runs.

One real voter with a capacity of about 3,000 writes/s got 6,000, once for each cell. A cell has the successful writes/s, and the timeouts among 90,719 calls:

| Start of the load after `/ready`; timeout | None | A and B | A, B and C |
|---|--:|--:|--:|
| 4.5 s; 5 s | 0; 90,422 | 3,012; 0 | 2,900; 0 |
| 12 s; 1.2 s | | 2,252; 5,303 | 2,012; 6,643 |
| 12 s; 1 s | | 0; 90,422 | 236; 35,596 |

**Cost.** A refuses a backlog that might have drained: at 87% with a timeout of 5 s, the model fails 2,832 calls, not 2,401. After a drop, each block scans the queue until that is empty or overloaded.

**What remains.** The window and the queue delay an admitted write by about 1 s, so a call with no more than that rarely succeeds in an overload. C ignores accounts with a backlog. [A later fix](short-timeouts-failed-in-an-overload.md) addresses both, and the scan.

**Tests.** `TestExpiryAfterTheCheckEndsTheExtendedWait` for A, `TestExtendedWaitShrinksWithTheBacklog` for B, and `TestShortTimeoutsDoNotChangeWhenAnOverloadIsRefused` and `TestExpiredWritesOfBurstsCauseNoRefusal` for C.
`TestOverloadIsRefusedWhateverTimeTheCallsHaveLeft` runs the first table.

**After a restart into an overload.** Before the fix, [five workloads](../disk-workloads.md) had a write p99 of 6 to 10 s there, and timeouts. With it, `old-likes.json` with 6 million documents in 512 MiB on 4 busy vCPUs, with its files in memory,
had 2.3 to 2.7 s in three restarts, against 1.8 to 2.9 s for 39b53940, and neither timed out a call. The five were not repeated.
