# One replica's false list hid all new members

**Found by** an independent test of the clients; see [the first fix](false-list-erased-learned-endpoints.md).

**Symptom.** A client whose refreshes reached a replica that emptied the unproven list of first members learned no endpoint.

**Cause.** One response decided that `cluster.json` names load balancers, and each refresh goes to the replica that last responded.

**Fix.** While no list has named one of its endpoints, a client asks the others directly, until eight have answered. If one names an endpoint, the refresh is due again.

**Cost.** A client whose file names several load balancers sends up to seven more requests once. It asks those that failed again at each refresh.

**Rejected.** Using the proven endpoints whenever the configured ones fail would send clients past their load balancer, to addresses that may be private.

**Open.** If every endpoint that answers lies, the client receives what honest load balancers would send. A proof of the list would not help, because those replicas can also refuse the request.
`TestKnownIssueFalseGenesisListHidesNewEndpoints` has a single, lying endpoint.

**Tests.** `TestClientLearnsNewEndpointsAfterAFalseGenesisList`, and "a replica that answers every refresh…" in client.test.ts.
