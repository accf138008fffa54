# A state sync never ended once its sources had many small leaves

**Found by** an independent test of the store.

**Symptom.** 72,000 long documents between short ones were shortened while a replica was down. Its syncs then failed 156 times in 70 s with `trailing bytes`, from honest sources.

**Causes.** A chunk is bounded by bytes and a listing by 131,072 subtrees, and an invalid listing was requested again unchanged. The leaves were so many because a commit joins only cached siblings, and the merger ran only for a raised limit.

**Fix.** A listing request names only as many subtrees as can have 131,072 leaves, and an invalid listing makes the next attempt request the whole chunk. That sync now takes 1.4 s.
The merger also sweeps once the leaves are twice as many as their limits would give, relative to the end of its last sweep. So leaves that cannot be merged cost one sweep of the index, and no loop.

**Cost.** A merge rewrites the small leaves, and leaves them uncached.

**Tests.** `TestImportListsMoreLeavesThanOneResponseHolds`, `TestImportRequestsTheWholeChunkAfterAnInvalidListing` and `TestLeavesThatShrankBesideUncachedOnesAreMerged`.
