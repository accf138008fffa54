# Reads alone expired an old height within a second

**Found by** an independent test.

**Symptom.** With 460 MB of documents in 512 MiB and no write, page 4 of a query with `AtHeight` failed with `ErrNotRetained` after 0.3 s.

**Cause.** Evicted leaves waited for the older snapshots, and counted against their share of the cache.

**Fix.** [They wait only for the reads that were running](../evicted-leaves.md). The same test reads all 30 pages.

**Cost.** Two more atomic operations for each pin. Removed segments stay open for the whole minute on such a replica too, unless the disk needs their space.

**Tests.** `TestEvictedLeavesWaitOnlyForEarlierPins`, `TestOldSnapshotsKeepTheLeavesThatTheyShare` and `TestProofOfARetainedSnapshotEndsWhenItKeepsEvictedLeavesFromCommits`.
`TestCheckpointPinsTheUnsavedLeafThatItWrites` closes an older gap: no test failed without that pin.
