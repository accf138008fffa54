# The log trusted a record whose sync had failed

**Found by** an independent test of storage faults, with ext4 on a thin-provisioned volume.

**Symptom.** The pool was full for under a second, and the log's sync failed on the voters. They restarted by themselves and acknowledged 10 more posts.
After a kill and a remount, each found its log corrupt. The cluster halted, and a backup had none of the 10 posts.

**Cause.** After a failed writeback, Linux keeps the pages in its cache and marks them clean. `raftlog.Open` read the record from there, and took a second sync, which wrote nothing,
as proof that it was durable. The next segment's head then counted it. [The store](failed-sync-was-trusted.md) had been fixed for the same mistake.
`slotfile.Open` had it too, so a voter could sign a header whose record in `data/signed` was not on disk.

**Fix.** Both write their last record again, with the same bytes at the same offset, before they sync. No earlier record can be in doubt, because each error closes the log.
Dropping the records beyond the length in `end` would be unsafe: if the newer slot of that file is damaged, the last of them was acknowledged.

The first form of the fix deleted compacted segments before that write. A test of it halted a sole voter: the write failed again, the new head was lost
at the remount, and the previous head needed a deleted segment. The write and a sync of the directory now come first.
A further test found the same for the end file that an upgrade creates: `TestEndFileOfAnOlderLogCountsOnlyDurableRecords`.

**Tests.** `TestRecordOfAFailedSyncIsWrittenAgain` in both packages, for entries, a segment's head and a slot, and `TestCompactedSegmentsOutlastAHeadThatIsNotDurable`. The independent test's script passes with one voter and with four.

**Cost.** One more write of each file at a start.
