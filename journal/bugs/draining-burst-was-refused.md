# A burst that was draining was refused

**Found by** two tests that failed on busy cores, `TestHTTP/TLS/many_connections` and the blocked socket of `TestHTTP2Frames`, and by porting a deleted test of large reads.

**Symptom.** 50 handshakes or reads that together took over 0.5 s were refused, although nothing else waited. Some of 200 clients that each repeated a large read of 1 ms got no turn.

**Cause.** The queue took the age of a request for a sign of an overload, but a burst or a pause of the process gives the same age. And every class turned to newest first after 100 ms, also one whose requests may wait 8 s.

**Fix.** Before 8 s, a request is refused only once another has arrived in its flow a whole timeout after it. In an overload that is at the same time as before.
Newest first starts at a fifth of the class's timeout: 0.1 s for small reads, 0.6 s for writes and 1.6 s for large reads.

**Cost.** The backlog at the end of an overload is answered late, where it was refused. While the disk stalls, a client's only request waits 8 s for its refusal, and the SDKs hedge meanwhile.

**Test.** `TestBurstThatDrainsIsRefusedOnlyAtTheLongestTimeout` and `TestEachOfManyBusyClientsGetsABuildWithinASecond`. The blocked socket again accepts no refusal in place of a proof.
With `-race -cpu 1` and three processes on each busy core, `many_connections` passed 0 of 6 runs before and 5 of 6 after. In the sixth, the connections were reset; the likely cause is the 10 s for a first request.
