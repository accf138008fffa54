# Commits waited for memory that only a commit frees

**Found by** `TestConcurrentFaults` with seed 11 and a cache of 60 KiB: the store was full for a minute, in about one run of 30.

**Cause.** A reader of an old snapshot may load the leaf of a stub that has left the latest trees. That memory counts as resident, the evictor does not list it, and the recycler frees it with its snapshot.
`IsFull` waited for the evictor while the resident bytes exceeded the target, so no commit came, and no snapshot expired. At the stall no leaf of the latest trees was cached.

**Fix.** `IsFull` waits for the evictor only while that has a leaf to evict. The test now runs 12 seeds.
