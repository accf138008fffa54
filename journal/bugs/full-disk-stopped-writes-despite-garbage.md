# A full disk stopped writes for good, although garbage and an old log remained

**Found by** an independent test, and a review of [the previous fix](cleaner-filled-a-nearly-full-disk.md#open).

**Symptom.** A voter with 285 MiB of live data on 370 MiB stopped after 23 batches of 1.8 MB, with 38 MiB of garbage and 41 MiB of log.

**Causes.**

- Cleaned segments stayed open for the minute of old heights, and the log kept its retention whatever was free.
- With no free byte, neither the cleaner nor the log could free any.
- A checkpoint rewrote up to 12 times the live bytes of a cleaned segment of the index. The passes of a purge and the merge of leaves had no bound.
- A stripe holds one record of 510 KB, so its parity takes 9%. The cleaner assumed 5%, and took the rest for garbage that no pass removes.

**Fix.** [One account of the free space, and a restart that frees space from a reserve](../disk-space.md).

**Cost.** 1 MiB in `data/log`, and in `data/state` the size of the stored index plus at least 8 MiB, up to that of the garbage. Eight calls of `statfs` a second. On a nearly full disk, old heights and the old log go early,
a purge fails unless the index fits, and a replica may restart, which ends its exports and backups.

**Tests.** `TestOverwritesContinueOnANearlyFullDisk`, `TestReplicaFreesItsGarbageOnADiskThatOthersHaveFilled` and `TestReplicaCompactsItsLogOnADiskThatOthersHaveFilled` in tests/operations.
`TestOldSnapshotsYieldOnlySegmentsWhoseSpaceIsNeeded`, `TestReclaimSpaceFreesGarbageWithRoomForThreeSegments`, `TestPurgeWaitsForItsRemovedSegments`, `TestCleanerCountsWhatACheckpointRewritesForAnIndexSegment` and `TestCleanerTakesNoParityForGarbage` in internal/store/nodestore.
