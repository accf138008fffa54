# A valid query was refused as invalid while its leaves were not cached

**Found by** an independent test with the documented timeline, 10,000 follows and posts of 7 KB.

**Symptom.** Each attempt failed with `too_large`, which tells an app not to retry. A replica with more memory answered in 1.8 MB.

**Cause.** The limit of a proof's memory charged every missed leaf in full before a round of loads, even one that the cache would take or of which only a path is kept. A refused round loaded nothing, so no retry did better.

**Fix.** A read's largest attempt is charged only for what it keeps outside the cache, batch by batch. Above the limit it is refused as `overloaded`, and the leaves that it has cached stay.
Smaller attempts keep the old charge, which moves a request with many disk reads to the class of large reads.

**Cost.** A query whose leaves exceed the whole cache plus 64 MiB still fails on that replica, now after the client's retries. Answering it would need a prover that drops leaves and reads them again to encode.
A cold query whose response is too large learns that only after its loads.

**Test.** `TestProofIsChargedOnlyForUncachedLeaves`.
