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

**Tried, and not kept.** Asking eight more endpoints at each refresh, until all have answered, removes the case in which only the first eight lie. With 29 liars of 60, that case has a probability of 0.17% by calculation,
and eight faulty endpoints can fail any call too. In TypeScript's mock, a client of 20 load balancers then sent 25 requests in six refreshes, in place of 13, which breaks the tested limit of eight further requests.
It changes nothing if every live endpoint lies.
