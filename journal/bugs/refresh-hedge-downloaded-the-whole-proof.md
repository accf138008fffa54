# The hedge of a large refresh downloaded the whole proof

**Found by** an independent test of [the fix for slow uplinks](refresh-failed-on-a-slow-uplink.md).

**Symptom.** With one replica of four paused, at 1 Mbit/s down and 256 kbit/s up, the refresh of a timeline of 5,000 follows timed out after 624 KB. Its delta has 278 bytes.

**Cause.** The first hedge of every large read omitted the fingerprints, also where the uplink had just carried them.

**Fix.** In both SDKs, a call's first hedge keeps them if the client's last large request with fingerprints was answered. Each hedge of a large read discards that evidence until the next such answer, because an uplink can become slower.

**Cost.** The first refresh after an uplink has become too slow omits them only in its second hedge, at up to three quarters of its timeout. A client's first large refresh has no evidence, so a silent replica still makes it download the whole proof, as two in a row do for any refresh.
Trusting the uplink of a new client instead [failed the first refresh after each start](stored-refresh-failed-after-each-start.md), and was undone.

**Test.** `TestHedgeKeepsFingerprintsThatTheUplinkHasCarried`, and "the hedge of a large refresh keeps…" in cluster.test.ts. The two open cases have `TestKnownIssueSilentReplicaMakesTheFirstRefreshDownloadTheWholeProof`
and `TestKnownIssueTwoSilentReplicasMakeALaterRefreshDownloadTheWholeProof`. The second case had been dropped from the known issues although it still held.
