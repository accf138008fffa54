# Obsolete hedges aged each retry of a read with a short bound

**Found by** an independent test of [short-freshness-bound.md](short-freshness-bound.md). With a round trip of half of the bound or more, both SDKs
timed out reads on a healthy cluster.

**Cause.** A call verifies its responses one at a time, and each aged one waited for a whole nonce exchange. The retry's response waited behind that of
an earlier hedge, aged meanwhile, and delayed the next in the same way.

**Fix.** The rule that accepts a root is unchanged.

- The retry of an outdated response discards the call's other attempts. That alone left 2 of 439 reads failing in Go and 3 of 164 in TypeScript, in the first row.
- A new client learns from its first response that it needs concurrent exchanges, not from its second.
- A request waits for the exchange in progress only if that would be too old by the response. A retry always waited, and a first attempt never did.

Reads that failed/succeeded, with 4 sessions per client, on 3 vCPUs of a shared machine. The earlier figures are the independent test's.

| Bound, round trip | Go before | Go after | TypeScript before | TypeScript after |
|---|---|---|---|---|
| 3 s, 2 s | 65/385 | 0/526, 0/519 | 18/133 | 0/213 |
| 3 s, 1.5 s | 25/715 | 0/728 | 19/168 | 0/284 |
| 2 s, 1 s | 3/968 | not run | 3/238 | 0/376 |
| 5 s, 2.8 s | 0/612 | not run | 2/87 | 0/198 |

With three Go runs and four clusters at once on those vCPUs, the first row had 0/499 and 2/505, and the second 4/701. A timeout of 10 s holds only
four round trips of 2 s, and a first read needs two or three.

**Cost.** A hedge that would have been accepted is discarded too, which costs a round trip.

**Tests.** `TestObsoleteHedgesDoNotDelayTheRetryOfAnAgedRoot`, and "the retry of an aged root" in `sdk/typescript/test/client.test.ts`.
