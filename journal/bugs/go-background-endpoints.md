# Go clients that did not find the live endpoints

**Found by** an independent test, which once saw writes time out after a change of voters with most endpoints dead, and by a comparison with the
TypeScript SDK.

| Cause | Fix | Test |
|---|---|---|
| The pools for epochs and nonces send too few requests to know which endpoints are silent, and try about four in 5 s. | They first ask the endpoints that last responded to a read or a write. A liar among those costs one hedge delay. | `TestEpochsAreFollowedWhileMostEndpointsAreSilent` |
| A refresh of the endpoints was postponed by 5 minutes before it had succeeded. | It stays due until it succeeds or the replicas refuse the path. | `TestFailedRefreshOfTheEndpointsIsRepeated` |
| A call with a timeout below 1 s and no hedge never penalized a silent endpoint. | Its lingering attempt does, once it is 1 s old. | `TestSilentEndpointIsAvoidedByCallsWithAShortTimeout` |

Penalizing at the timeout was rejected, because one caller's deadline of 1 ms would divert all others.
