# The backlog of a crash failed writes up to a minute later

**Found by** a review of the design, and then the model with retries: one voter at 95% of its capacity, killed for 5 s, failed calls for up to 45 s after `/ready`.

**Cause.** The queue's longest wait shrank by 50 ms a second after an outage. A backlog that hardly drained met that limit late, and was then refused whole.

**Fix.** The wait no longer shrinks. The leader checks the backlog once, after 5 s, and refuses it if it would take over 6 s. [outage-backlog.md](../outage-backlog.md) has the options. The last failure came at 9.0 to 11.3 s in eight runs.

**Cost.** Above about 90% of the capacity, the check fails calls that a steady machine might have served slowly. For that time, each block also sums the queue.

**Tests.** `TestBacklogOfAnOutageIsRefusedEarlyOrNotAtAll`, and `TestFailuresEndSoonAfterACrashNearTheCapacity` in place of the known issue's.
