# Calls failed after a partition of 60 voters had healed (open)

**Found by** the [local repetition](hedges-searched-too-slowly.md) of the fleet's run `60-faults`. In one run, `bench` failed 370 of 30,131 calls after the heal, and its examples were stale roots.

## The 370: the quorum lacked CPU

That run had only 562 failed attempts, so its calls did not keep reaching lagging replicas. I repeated it, and pinned the processes 8 s before the heal.

| vCPUs of the 31, of the 29, and of the clients and proxies | Runs | Failed calls of `bench` | Its slowest read |
|---|--:|--:|--:|
| 7, 3 and 3 | 2 | 0 | 0.2 s |
| 8, 2 and 3 | 4 | 0 | 0.2 to 3.3 s |
| All share 8, as before | 1 | 0 | 5.2 s |
| All share 4 | 1 | 10,679, with the same examples | Timeout |

While they serve the catch-up, the 31 use up to 6 vCPUs, against 3.5 to 4 before it. In the last row, they got under 3, and their own roots became 30 s old.
`TestBusyClientFailsNoCallWhileTheMinorityCatchesUp` shows that the Go SDK avoids 29 endpoints that turn from silent to lagging.

So this is the fleet's limit again: promise 6 assumes that a quorum has the capacity, and that includes serving the catch-up. I did not try to limit the rate of a catch-up.
`TestKnownIssueBareQuorumWithoutTheCapacityFailsWrites` shows the limit on real processes, and `TestKnownIssueBareQuorumWithoutTheCapacityFailsReads` in simulated time. Neither includes a catch-up.

## First calls of Go clients

In the second row, 1,800 new or idle Go clients each made one call in the 12 s after the heal. One write of those 7,200 calls timed out as pending.

The probable cause: after three attempts, each `lagging` refusal or pending result starts a backoff, however long it took, and that replaces the hedge timer. If every refusal takes 1 to 3 s, a call reaches 7 to 9 endpoints.
A TypeScript call reaches 11 to 20, because it backs off only after trying every endpoint. `TestKnownIssueSlowLaggingEndpointsTimeOutAFirstCall` shows it.

**Tried, not kept.** `scheduleRetry` skipped that backoff if the attempt had taken 1 s and `approveExtraHedge` agreed.

| | Without | With |
|---|---|---|
| Simulated: failed first calls of 20,000, if the 29 refuse after 0.5, 1, 2 and 3 s | 16, 69, 34, 31 | 12, 0, 4, 5 |
| Real processes, four runs each: failed first calls of 1,800 | 1, 0, 0, 0 | 0, 3, 0, 0 |
| The p99 of new clients' writes in those runs | 4.6, 3.8, 2.4, 3.2 s | 3.0, 8.6, 3.2, 8.5 s |

Two more runs with it reached the script's timeout of 100 s before they reported. The last run in the table skipped 313 backoffs, and 1,035 attempts of writes were refused as `overloaded`. A lagging replica forwards each copy of a write,
so the retries may feed that overload. The machine was shared, the runs are few, and I did not count the refusals without the change. Since it may cause more failures than it removes, it stays out.

[The new transport](../client-transport.md) has since fixed the first calls.
