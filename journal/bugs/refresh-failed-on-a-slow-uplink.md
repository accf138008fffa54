# Every refresh of a large answer failed on a slow uplink

**Found by** an independent test of the clients.

**Symptom.** At 8,000 bytes a second, the first read of a timeline took 0.2 s. Each refresh uploaded 85 KB of fingerprints and timed out, also after a restart.

**Cause.** Each hedge repeated the fingerprints, and a timeout did not drop them.

**Fix.** In both SDKs, the hedge of a large read has no fingerprints. The hedge after that one has them again, because the downlink may be the slow direction.

**Cost.** Such a refresh still takes half of its timeout. After a silent replica, a large refresh gets a full answer.

**Test.** `TestHedgeOfALargeRefreshOmitsItsFingerprints`, and "the hedge of a large refresh…" in cluster.test.ts.
