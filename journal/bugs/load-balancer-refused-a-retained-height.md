# Behind a load balancer, one replica's refusals were final

**Found** by an independent test of the clients. Behind HAProxy, after a restart of one of four replicas, 8 of 400 Go reads and 12 of 400 TypeScript reads at an earlier height failed as `not_retained`.

**Cause.** With one endpoint, any three refusals were final. Each retry draws a random route, so all three reached the restarted replica with a probability of 1/64.

**Fix.** With one or two endpoints, a refusal is final after eight, as in a large cluster, and these are sent without backoff. A client cannot tell replicas behind a balancer apart,
so a probability remains: by calculation 1/65,536 if one of four refuses, 1/256 if two do, and 10% if three do.

**Tests.** `TestRefusalBehindLoadBalancersIsFinalAfterEightRoutes` and its TypeScript counterpart. "three refusals end a call" now has three endpoints in place of two.
In the original script, all 800 reads succeed.

**Cost.** A client with one or two endpoints sends a request that is rightly refused eight times, not three.
