# After following the epochs, a call did not return to the live endpoint

**Found** by an independent test of the core. After many replacements, with most of 14 endpoints dead, six Go reads timed out with "certificate of a later epoch".

**Cause.** A response of a later epoch fails its attempt while the client fetches the transitions. The call then tried the other endpoints first, with up to 1 s of backoff
or 2 s of hedge delay for each, although it could soon have verified the first one. TypeScript did the same.

**Fix.** Once the client has reached the epoch that an endpoint claimed, the call's next attempt goes there. A false claim is never reached, so it attracts no attempt.

**Tests.** `TestCallReturnsToTheEndpointWhoseEpochTheClientHasReached`, which failed with the same error, and its TypeScript counterpart. The random fault run was not repeated.

**Cost.** None known.
