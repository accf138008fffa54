# TypeScript: every call multiplied its hedges in an outage

**Found by** an independent test of the clients, as a regression of f9219b7.

**Symptom.** With 60 silent endpoints, each of 50 concurrent reads sent 14 requests, not 8.

**Cause.** The limit was per call. Go's extra hedges spend the pool's budget.

**Fix.** Four calls of a pool multiply their hedges. Any other that was denied one hedges as soon as a call succeeds.

**Rejected.** The limit alone: behind 11 silent endpoints, the other calls reached the working one too late and timed out.

**Cost.** If the four calls end without an answer, the others start their search one hedge delay later.

**Tests.** "only four of 50 concurrent calls…" and "50 concurrent calls … outlast 11 silent endpoints" in failover.test.ts.
