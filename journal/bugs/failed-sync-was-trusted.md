# A checkpoint trusted a sync that had failed before

**Found by** an independent test of the store, as a lead from the code. It was shown with an injected error, not on a real disk.

**Symptom.** A segment's sync failed once, and the next checkpoint succeeded.

**Cause.** Linux reports a failed writeback once and may drop the data, so a second sync proves nothing. The checkpoint was repeated after
`ENOSPC`, by a purge, and at shutdown. It would then list lost records, and let the log before them go.

**Fix.** The first failed sync of a segment fails every later commit of that set, and never counts as a full disk. The replica opens the
previous checkpoint and replays its log. `TestDiskFull` expected a repeat to succeed after every failed call; those syncs moved to the
new test, which makes the same checks after reopening.

**Cost.** On a file system that reports a full disk only at the sync, a replica restarts where it kept serving from memory.

**Test.** `TestFailedSyncIsNotRepeated`.
