# A purge ended before its removals were durable

**Found by** the [final check](../final-check.md), which searches each replica's files for taken-down texts after every power loss. Two of four replicas had one, in a segment that a finished purge had removed.

**Cause.** A commit unlinks its removed segments after its last sync of the directory, and ignores a failure of that. Both are right for a checkpoint, because the next start deletes every unlisted segment.
But the replica then recorded the purge as finished. After a power loss, the text was back until the next start. After a failed unlink, which the code showed, it stayed on a running replica, and no later purge knew the file.
No data and no answer was at risk.

**Fix.** A purge ends with `Set.SyncRemovals`, which deletes each segment file that the set does not use, and syncs the directory. An error fails the purge, which starts again.
Doing that in every commit would add a sync to each checkpoint, and fail one whose state is already durable.

**Test.** `TestPurgeEndsOnlyOnceItsRemovalsAreDurable`. The earlier test of a power loss opened the store before it searched the files, which deleted the evidence.
