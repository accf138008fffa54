# A browser queued a new client's nonce behind its reads

**Found by** an independent test of the clients.

**Symptom.** Over HTTP/1.1 with a round trip of 300 ms, 64 to 70 of a new client's 70 concurrent reads failed as `stale_root`.

**Cause.** `SharedTask` started each run after a timer, so the nonce left the browser 4.6 s after the client had read its clock. The estimate of cluster time was that far ahead.

**Fix.** A run that needs no delay starts synchronously, and so before the reads that start it.

**Cost.** None.

**Test.** "a new client sends its nonce before its reads…" in cluster.test.ts.
