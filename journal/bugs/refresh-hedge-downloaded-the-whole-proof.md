# The hedge of a large refresh downloaded the whole proof

**Found by** an independent test of [the fix for slow uplinks](refresh-failed-on-a-slow-uplink.md).

**Symptom.** With one replica of four paused, at 1 Mbit/s down and 256 kbit/s up, the refresh of a timeline of 5,000 follows timed out after 624 KB. Its delta has 278 bytes.

**Cause.** The first hedge of every large read omitted the fingerprints, also where the uplink had just carried them.

**Fix.** In both SDKs, a call's first hedge keeps them, unless an earlier hedge of a large read has made the uplink suspect. The next answer to a large request with fingerprints ends that suspicion.
A first fix began with a suspect uplink, so a silent replica still made a client's first large refresh download the whole proof, which 39b53940 did not.

**Cost.** A client's first refresh on an uplink that is too slow omits them only in its second hedge: it took 7.9 s at 8,000 bytes a second, and later ones 5.3 s. After two silent replicas in a row, the third attempt asks for the whole proof, and the fourth for a delta again.

**Test.** `TestFirstRefreshGetsADeltaBesideASilentReplica`, `TestHedgeKeepsFingerprintsThatTheUplinkHasCarried`, and "the hedge of a large refresh keeps…" in cluster.test.ts.
