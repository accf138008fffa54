# A call with a short timeout asked only silent replicas

**Found by** CI, in `TestWriteWithoutAQuorumHasOneFinalOutcome`.

**Symptom.** With two of four replicas paused, a timeout of 2 s and a bound of 1 s, a read failed as unavailable and not as stale. It had asked no live replica.

**Cause.** The read first waited 1 s for a nonce exchange that had no quorum; with a bound above the timeout, that wait took the whole call. In the remaining second, its hedges followed
the absolute delays: 750 ms for an endpoint without a connection, and then six times the latency. The bound on faulty endpoints presumed a timeout of 5.4 s.

**Fix.** In both SDKs, a wait for an exchange before a request takes at most a quarter of the remaining time. Until a majority of the endpoints has had a request, the next attempt starts at the latest
at the last one's transfer deadline, which is a share of the timeout. That also limits the backoff of an overloaded write, and lets a large request pass more than four silent endpoints.
[The design's entry](../endpoint-minorities.md#any-timeout-and-seven-faulty-endpoints) has the options.

**Cost.** A call whose answer takes over half of its timeout sends up to a majority of the endpoints a hedge, which the budget pays for. A large request that gets no answer is sent to 8 of 14 or more endpoints, not 5.

**Test.** `TestReadWithAShortTimeoutReachesALiveReplica`, `TestSilentMinorityFailsNoLargeRequest`, and `TestNoMinorityOfEndpointsFailsACall`, now with timeouts of 1 to 30 s and up to seven faulty endpoints.
