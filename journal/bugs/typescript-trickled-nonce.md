# TypeScript: a trickled nonce response made reads stale

**Found by** an independent test of the clients.

**Symptom.** One replica of four sent the first 19 bytes of each nonce response over 4.45 s. In 45 s, 2 or 3 of 6 or 7 reads failed as `stale_root`.

**Cause.** A response that advances postpones its hedge, so the exchange succeeded late, and the estimate of cluster time was 4.5 s ahead.

**Fix.** The progress of a nonce response postpones nothing. The script now has 204 reads and no failure. Go did not fail in it, and is unchanged.

**Test.** "a replica that trickles a nonce response does not postpone the hedge" in cluster.test.ts.
