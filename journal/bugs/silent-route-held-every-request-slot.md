# A silent replica behind a load balancer held every request slot

**Found** by an independent test of the Go SDK. With 100 sessions behind deploy/haproxy.cfg and one of four replicas paused, 100 reads failed and none succeeded for 12.2 s.

**Cause.** First attempts share the endpoint's route, so all 64 slots of `MaxInFlight` waited on the paused replica. Each hedge queued for a slot, and nothing ended an attempt before its call's timeout.

**Fix.** While its hedge is queued, a call repeats its attempt in the same slot with a new route, once no attempt of the old route has advanced for 2 s (writes: 3.5 s).
Hedges are never replaced, so a slow answer still arrives. Nor is an attempt that could be uploading at 16 KB/s, or one whose endpoint has refused a request as overloaded in the last 5 s. The hedge keeps its position in the queue.

**Rejected, without a run.** Silence of the whole endpoint misses the case in which a few hedges take the last slots. `on-marked-down shutdown-sessions` (a gap of 1.1 s in the finder's run) helps only HAProxy,
and a draining replica fails the same check, so it would cut the requests that draining finishes.

**Tests.** `TestCallsLeaveASilentRouteThatHoldsEverySlot`, `TestCallsLeaveASilentRouteThatHoldsMostSlots` (1,387 of 12,000 calls failed before) and `TestSlowAttemptsThatHoldEverySlotSucceed`. In the original script, 0 of 8,800 reads fail, and the gap is 2.3 s.

**Cost.** If every slot is taken and every answer of a route takes over 2 s, each call loses those 2 s and a connection, once.
In an overload (`bench`, 15,000 feeds/s and 3,000 writes/s, four replicas on one core), an instrumented build replaced no attempt in three runs. Feeds/s were noisy and mostly fell with each run on a cluster:
1,428, 1,472 and 977 before against 1,768, 795 and 858 after with the old build first, and 1,598, 1,265 and 439 against 2,195, 1,399 and 877 with the new one first.

**Open.** Requests of 110 KB count as uploading until their timeout: `TestKnownIssueLargeRequestsAtASilentRouteHoldEverySlot`. A socket's buffer hides whether they are.

**Later.** The replacement timed out slow reads, and now [waits for a loss probe](go-replaced-attempts-delay-queued-calls.md).

[The new transport](../client-transport.md) has since fixed the large requests in Go.
