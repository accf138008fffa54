# On a slow uplink, the first refresh of a stored timeline timed out after each start

**Found by** an independent test of a change to [the hedge of a large refresh](refresh-hedge-downloaded-the-whole-proof.md). 39b53940 has it too.

**Symptom.** With a stored timeline of 5,000 follows, 64 kbit/s up and about 4 Mbit/s down, the first refresh of a new client timed out 6 of 6 times. Before that change it took 7.0 to 7.3 s.

**Cause.** The change made a new client trust its uplink, so that one silent replica would not cost it the delta. The hedge at 5 s then uploaded the 85 KB of fingerprints again, and the request without them
had only 2.5 s for a proof of 884 KB. The test that showed the second upload had been loosened to accept it.

**Fix.** The change is undone in both SDKs: a new client's first hedge of a large read has no fingerprints. This failure needs no fault and repeats at each start, whereas the opposite one needs a silent replica.
Storing the evidence with the session might serve both cases, and has not been tried.

**Not fixed.** A whole proof that takes about 2 s or more can arrive stale, and its retry uploads fingerprints again, as before that change. No refresh failed with a `MaxAge` of a minute (9 calls) or without the cache (9 calls).

| Downlink, in bytes a second | 500,000 | 450,000 | 420,000 | 380,000 |
|---|--:|--:|--:|--:|
| Failed refreshes after the undo | 0 of 3 | 2 of 9 | 3 of 6 | 6 of 6 |

**Cost.** A silent replica again makes a client's first large refresh download the whole proof, which can time out on a slow downlink. 39b53940 gets a delta there. It is a known issue.

**Test.** `TestHedgeOfALargeRefreshOmitsItsFingerprints`, which again allows only one large request, and `TestKnownIssueRefreshFailsIfTheUplinkAndTheDownlinkAreSlow`.
