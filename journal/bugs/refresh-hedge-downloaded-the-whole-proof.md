# The hedge of a large refresh downloaded the whole proof

**Found by** an independent test of [the fix for slow uplinks](refresh-failed-on-a-slow-uplink.md).

**Symptom.** With one replica of four paused, at 1 Mbit/s down and 256 kbit/s up, the refresh of a timeline of 5,000 follows timed out after 624 KB. Its delta has 278 bytes.

**Cause.** The first hedge of every large read omitted the fingerprints, also where the uplink had just carried them.

**Fix.** In both SDKs, a call's first hedge keeps them if the client's last large request with fingerprints was answered. Each hedge of a large read discards that evidence until the next such answer, because an uplink can become slower.

**Cost.** The first refresh after an uplink has become too slow omits them only in its second hedge, at up to three quarters of its timeout. A client's first large refresh has no evidence, so a silent replica still makes it download the whole proof, as two in a row do for any refresh.
Trusting the uplink of a new client instead [failed the first refresh after each start](stored-refresh-failed-after-each-start.md), and was undone.

**Test.** `TestHedgeKeepsFingerprintsThatTheUplinkHasCarried`, and "the hedge of a large refresh keeps…" in cluster.test.ts. The two open cases have `TestKnownIssueSilentReplicaMakesTheFirstRefreshDownloadTheWholeProof`
and `TestKnownIssueTwoSilentReplicasMakeALaterRefreshDownloadTheWholeProof`. The second case had been dropped from the known issues although it still held.

## A further attempt

A silent replica and a slow uplink look the same when the hedge is due, so the invariant gives no rule for its content. Three Go prototypes ran against four real voters, with a new client, a stored timeline of
5,000 follows and a proof of 884 KB. Each cell has the failed refreshes of 9: three each after 0, 300 and 3,000 new posts.

| Uplink and downlink, in KB/s | Present rule | No rule, as in 39b53940 | The hedge names 1,024 | No rule, and every request names at most 2,400 |
|---|--:|--:|--:|--:|
| 32 and 125 | 0 | 0 | 0 | 0 |
| 32 and 125, with a silent replica | 9 | 3 | 6 | 0 |
| 8 and 500 | 0 | 9 | 0 | 0 |
| 8 and 400 | 8 | 9 | 2 | 0 |

The last keeps a request below 16,000 bytes, and would delete the rule and three known issues. But its coarser subtrees triple a delta after 300 posts, from 108 to 324 KB. Without any fault, that refresh took 3.0 s in place of 1.6
at 125 KB/s both ways, and 9.0 s in place of 3.9 at 50 KB/s. By reasoning, a result with over 2,400 long parts would also download the rest in each refresh. The hedge of 1,024 names fails less often than the present rule,
but takes 8.8 s in place of 7.0 in the third row after 3,000 posts. None was kept. The next attempt should choose the number of names from the measured rates of both directions.
