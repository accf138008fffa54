# Outdated answers kept a call at one replica

**Found by** an independent test of the clients, as a lead. A replica can answer at the request's minimum height after another call has raised the session.
In simulated time, TypeScript sent it all 100 attempts of a call although two other endpoints served. Go moved to other endpoints, but kept its route behind a load balancer for 5,000 attempts.

**Cause.** An honest answer can be overtaken too, so such a failure had no penalty. Its retry also restarts the hedge delay.

**Fix.** If the call had tried that endpoint before, TypeScript avoids it as a stale one, and both SDKs change its route. The first retry is unchanged, because it has a connection and usually succeeds.

**Cost.** A read that is overtaken twice moves a TypeScript client to another replica.

**Tests.** `TestRepeatedlyOutdatedCallChangesItsRoute`, and "leaves a replica whose answers are always outdated" in `npm test`.
