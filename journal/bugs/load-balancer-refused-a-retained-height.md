# Behind a load balancer, one replica's refusals were final

**Found** by an independent test of the clients. Behind HAProxy, after a restart of one of four replicas, 8 of 400 Go reads and 12 of 400 TypeScript reads at an earlier height failed as `not_retained`.

**Cause.** With one endpoint, any three refusals were final. Each retry draws a random route, so all three reached the restarted replica with a probability of 1/64.

**Fix.** With one or two endpoints, a refusal is final after eight, as in a large cluster, and these are sent without backoff. A client cannot tell replicas behind a balancer apart,
so a probability remains: by calculation 1/65,536 if one of four refuses, 1/256 if two do, and 10% if three do.

**Tests.** `TestRefusalBehindLoadBalancersIsFinalAfterEightRoutes` and its TypeScript counterpart. "three refusals end a call" now has three endpoints in place of two.
In the original script, all 800 reads succeed.

**Cost.** A client with one or two endpoints sends a request that is rightly refused eight times, not three.

## If most replicas lack the height

Three of four real voters were restarted, and 400 reads asked for a height that only the fourth retained. Each cell has the reads that failed as `not_retained` in two runs.

| Client | Eight routes | A prototype with 32 |
|---|---|---|
| A new one for each read, behind HAProxy | 26, 24 | 0, 0 |
| One for all reads, behind HAProxy, which keeps the route that works | 0, 0 | |
| A new one for each read, with the four endpoints | 97, 105 | |

So the balancer is not the cause. A majority's refusal is final with any endpoints, and the direct client fails four times as often. The prototype was not kept, because each rightly refused request would be sent 32 times.
