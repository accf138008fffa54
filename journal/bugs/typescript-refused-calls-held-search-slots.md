# TypeScript: refused calls made valid ones time out behind silent endpoints

**Found by** an independent test of the clients, as a regression of 8b6ddf2.

**Symptom.** With the first 8 of 12 endpoints paused, 4 invalid queries made 12 concurrent valid ones fail as `unavailable`.

**Cause.** The invalid calls filled `searchingCalls` and reached a voter, but only a success woke `deferredCalls`.

**Fix.** A refusal makes each deferred call hedge to the refusing endpoint, unless it has already tried that one. The call stays deferred, so a false refusal does not keep it from following a later success.

**Cost.** At most one more request per deferred call and refusing endpoint.

**Tests.** "valid calls follow four refused ones…" in failover.test.ts.
