# A distant voter never rejoined, because its fetch size kept restarting

**Found by** an independent test of [the adaptive fetches](catch-up-fetched-every-block-from-every-peer.md), which caused it. With a round trip of 300 ms and writes of 5 MB/s, a voter without a log stayed 25 to 40 blocks behind.

**Cause.** The limits were reset whenever the replica reached a sampled target, which was a second or two old.

**Fix.** They are reset by a response that has the sender's last entry and is below the initial size. Under a light load, the timeout therefore stays at 600 ms.

**Test.** `TestDistantVoterWithoutALogJoinsUnderHeavyWrites`.
