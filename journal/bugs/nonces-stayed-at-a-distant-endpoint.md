# After a pause of the cluster, nonces stayed at a distant endpoint

**Found by** an independent test of [the rotation of nonces](nonce-stayed-on-a-slow-replica.md).

**Symptom.** With a nonce for each read, a pause of 2.5 s moved the nonces to a replica with a round trip of 400 ms. Reads then took 0.7 s, not 0.25 s, for good.

**Cause.** Only an endpoint's own accepted nonce cleared its suspicion, and a suspected endpoint got none.

**Fix.** In both SDKs, an accepted nonce clears the suspicions that are 10 s old. Nonces then go to the endpoint that responded last, as in 39b53940.

**Cost.** A replica that delays nonces can get another one after 10 s, which costs a read with a short bound one more exchange.

**Test.** The vector `expired-suspicion`, which both SDKs run.
