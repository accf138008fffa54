# `resolve` of an id with a far-future expiry did not return

**Found by** an independent test of the clients. A write id begins with its expiry, so one wrong digit can move that by years. `resolve --timeout 2s` still polled after 12 s.

**Cause.** An absent write is pending until its expiry, and both SDKs polled for as long as that held.

**Fix.** A pending result whose expiry is over 120 s after a fresh root, twice the longest lifetime, counts as a refusal. It is final only if several replicas agree, so one old root cannot end the call.
The outcome stays unknown, with an invalid request as its cause, because such a write could still execute. The command now returns in 28 ms.
TypeScript also reads an expiry above 2^53 without an error, which it blamed on the replica.

**Tests.** `TestResolveRefusesAnIDWithAFarFutureExpiry`, and "resolve refuses an id with a far-future expiry" in `npm test`.
