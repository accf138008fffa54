# Lost loss probes prolong an outage in Go

**Found by** an independent test of [loss probes](go-silent-hedges-hold-every-slot.md). A proxy before the only endpoint discarded the connections of 8 s. At 40 reads/s, the first read succeeded after 10 s, and 3 to 109 of 640 failed in four runs. The first release has it too.

**Cause.** With their hedges, about 20 calls hold all 64 slots. Only they send probes, one at a time each, and a lost probe stays pending until its call times out.

**Tried, not kept.** A probe that had been pending for 2 s no longer prevented the call's next one. In the test's simulation, no call then failed. But 22 silent calls took 94 requests, not 86, which fails `TestLossProbesAreLimitedForEachEndpointAndCall`.
Each probe also uses one of the call's attempts, which it needs for the replacement. Neither effect was measured in an overload.

**Fixed** by [the new transport](../client-transport.md). The test is `TestCallsSucceedAfterAnOutageThatLosesManyProbes`.
