# Writes did not resume after a full disk had been freed

**Found by** an independent test.

**Symptom.** Another program filled the state's disk for 120 writes of 800 KB, and then freed 69 MB. Every later checkpoint failed, and execution stopped once the cache was full. A restart of the process resumed writes.

**Causes.**

- The replica had run from memory, so its next checkpoint exceeded the freed space and filled that with records that no manifest lists. The gain of a restart omitted those, and was 0.
- A replay could checkpoint only after the first periodic sync of the certificate file, a second after the start. It had executed too much by then. With 34 MB freed, even a restart made no checkpoint.

**Fix.** The replica also restarts if [a replay has room to checkpoint, and its latest state fits](../disk-space.md#after-the-disk-is-freed). A start syncs the recovered certificates before the replay.

**Cost.** One sync at each start, which used to follow a second later. A replay is faster than the cleaner, so a disk with little room takes several restarts, each of which advances the checkpoint.

**Tests.** `TestCheckpointsResumeOnceLessIsFreedThanIsUnsaved` and `TestReplicaDoesNotRestartOnADiskThatIsTooSmall` in tests/operations, `TestEstimateReplayCountsUnlistedAndCompressedBytes` in internal/store/nodestore,
and `TestReplayThatMadeNoCheckpointIsRepeatedOnlyAfterSpaceIsFreed` and `TestRecoveredCertificateIsDurableBeforeTheReplay` in internal/replica.
