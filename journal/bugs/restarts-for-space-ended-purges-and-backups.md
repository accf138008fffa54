# Restarts for space ended each purge and each backup

**Found by** an independent test. They came with [the restart that frees space](../disk-space.md), so no release has them.

**Symptom.** One voter with 82 MiB on a disk of 102 MiB restarted every 4 s under overwrites. It purged no takedown, and `backup` failed.

**Causes.**

- A purge ran only beside writes, which took its space, and each restart ended it.
- A backup keeps the segments that writes replace, so it filled the disk, and the restart ended it.
- A replay whose checkpoint had failed continued from memory, and took new writes for 3 s. So the checkpoint fell further behind with each restart: it advanced by 12 heights while the log grew by 30. A purge and a backup both need a recent one.

**Fix.** The restarts [could not be removed](../disk-space.md#removing-the-restarts).

- A restart runs the purge that is due at its checkpoint before the replay, when the store has no writer and has its reserve.
- A running backup postpones the restart. One whose checkpoint does not fit waits for the restart, as it does for a state sync.
- The first failed checkpoint of such a replay restarts the replica again, so it takes new writes only once its checkpoint has caught up.

**Cost.**

- Once in each `purge_interval`, a restart [on a disk that stays nearly full](restart-for-space-waited-for-a-whole-purge.md) also takes the time of a purge, which can rewrite most of the state.
- A voter whose log cannot grow stays out of consensus until its backup ends. A sole voter commits nothing meanwhile: backups of 12 s under overwrites gave 8.8 and 14 s without a receipt.
- With the log on another disk, the writes during a backup are replayed after it. For 82 MiB on 102 MiB, that took about 40 restarts and 25 s without a receipt.
- The restarts come in series: the longest time without a receipt rose from 3.1 to 7.8 s, at 16 writes/s in place of 11.

**Tests.** `TestRestartForAFullDiskRunsTheDuePurge`, `TestBackupWaitsForTheRestartThatFreesSpace`, `TestFullLogRestartsTheReplicaAfterABackup` and
`TestFailedCheckpointsRestartTheReplicaAfterABackupAndAtOnceInItsReplay` in tests/operations, and `TestExclusivePurgeCopiesMoreThanIsFree` in internal/store/nodestore.
