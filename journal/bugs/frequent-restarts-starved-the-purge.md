# A replica that restarted often for a full disk never purged

**Found by** an independent test, on a disk of 1.7 times the state under steady overwrites.

**Symptom.** The replica [restarted to free space](../disk-space.md) about every 15 s, and had not purged a takedown 65 s later, with a `purge_interval` of 10 s.

**Cause.** Each pipeline waited one `checkpoint_interval`, 30 s, before its first check for a purge.

**Fix.** The time of the next check belongs to the replica. In two runs of that test it purged; beside the second, the former build did not. No independent test has tried to break this fix.

**Cost.** A purge can start during the replay after such a restart. A purge that takes longer than the time between two restarts [was fixed later](restarts-for-space-ended-purges-and-backups.md).

**Test.** `TestPipelinesThatEndWithinTheCheckpointIntervalStillCheckForAPurge`.
