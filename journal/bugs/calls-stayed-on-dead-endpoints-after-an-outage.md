# After an outage, calls kept trying dead endpoints

**Found by** an independent test of the core. After a sole voter's replacement and a power loss, with 12 of 14 endpoints dead, up to 0.6% of Go calls timed out as stale.

**Cause.** A call tried every other endpoint before it repeated one, with up to 1 s of backoff or 2 s of hedge delay for each. A trace of the attempts showed two such waits:

1. A nonce exchange that began during the outage failed at the live replicas. Reads were then answered, and waited up to 10 s for that exchange.
2. Their roots had aged by then, and each read's retry went to the dead endpoints too.

TypeScript chose its endpoints likewise.

**Fix.** In place of a backoff after an unreachable endpoint, or as its next hedge, a call returns to an endpoint that has responded to the client since the call last tried it.
It never does so twice in a row, nor after an invalid response or an overload there.

With a real replica that starts late and 13 closed ports, 142, 221 and 167 of about 440 Go reads after its start failed with the same error. With the fix, none did in three runs.
The random fault run says nothing either way: it passed 11 times without the fix and 4 times with it.

**Cost.** At most one more request for each backoff. A replica that answers some calls and fails others can take every other hedge.

**Limit.** The rule covers only endpoints that the call has tried. With 28 of 30 dead, 2 of 480 simulated reads timed out as unavailable.

**Tests.** `TestReadsSucceedAfterAnOutageWhileMostEndpointsStayDead`, and the three tests "… returns to the endpoint …" in failover.test.ts.
