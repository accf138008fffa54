# One false list of first members erased a client's endpoints

**Found by** an independent test of the clients, in both SDKs.

**Symptom.** After all first members were replaced, a replica emptied the unproven list in its `/v1/endpoints` responses. 11 of 24 clients then dialed only stopped replicas, for good.

**Cause.** Each response decided anew whether `cluster.json` names load balancers.

**Fix.** A client remembers which of its configured endpoints any response has listed. The script now passes.

**Cost.** A replica that falsely lists a load balancer makes a client add the members' proven endpoints until it restarts, not until its next refresh. The balancer stays in the list.

**Open.** A client that has had only false lists learns no endpoint until a later refresh. The state proves no endpoint of a first member, and ignoring the list would bypass load balancers: `TestKnownIssueFalseGenesisListHidesNewEndpoints`. A [later fix](false-list-hid-new-endpoints.md) asks the other endpoints.

**Tests.** `TestFalseGenesisListDoesNotRemoveProvenEndpoints`, and "a false list of the first members…" in client.test.ts.
