# Nonces stayed on the replica that delayed them

**Found by** an independent test of the clients, in two cases.

**Symptom.** With a bound of 500 ms and one replica of four at a round trip of 450 ms, 7 to 21 of 27 reads failed, in both SDKs. With default options, one replica that trickled a nonce response for 4.6 s failed 9 to 15 of 40 new Go clients.

**Cause.** A late exchange puts the estimate ahead, so the other replicas seemed to lag and were penalized. The next nonce went to the only endpoint without a penalty. In Go, the progress of a nonce response also postponed its hedge.

**Fix.** A read that is stale for the second time makes the source of the last exchange suspect, and a nonce starts at the endpoint that has been suspect least recently. In both SDKs, a nonce's transfer deadline is 400 ms. See [the design](../endpoint-minorities.md).

**Cost.** After stale reads of another cause, the next nonce goes to another endpoint too. If that one is silent, it takes one hedge delay longer.

**Test.** `TestOneDistantReplicaFailsNoReadWithAShortBound`, and the vectors `late-nonce` and `trickled-nonce`.
