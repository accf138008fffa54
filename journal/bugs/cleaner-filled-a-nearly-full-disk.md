# The cleaner filled a nearly full disk

**Found by** an independent test. It came with [the rule for the free space](cleaner-ignored-the-free-space.md), so no release has it.

**Symptom.** One voter had 298 MB of live records, 8% of garbage and 20 MB free, and got one edit of 45 KB a second. The free space fell to 0 within 3 s of a checkpoint. The log could not grow, and edits failed until the replica had restarted itself.

**Cause.** A removed segment stays open until the older heights expire, a minute later, or until a backup ends. The cleaner counted it neither as waiting nor as free. So each checkpoint allowed another pass, and each pass lowered
the free space and with it the limit of garbage. A pass also took a segment when no space was free. The test of that rule expired each snapshot at once.

**Fix.** The segments that wait for a checkpoint, and the removed ones that are open, count as free space in the limit of garbage. Those segments and twice the copies of a pass must fit the actual free space, so a pass leaves half of the sum.
It skips a segment that does not fit. A disk with room for that gets the same passes as before.

One voter with documents of 45 KB, one run each. Garbage and free space are shares of the live records:

| Garbage; free | Writes | Before | After | 39b53940 |
|---|---|---|---|---|
| 8%; 7% | One document each 1.5 s, for 70 s | 2 failed edits, and 10 errors for a full disk | None; at least 7 MB free | None |
| The same | For 200 s | | None; at least 3 MB free | |
| 25%; 24% | For 70 s | 1 failed edit | None; at least 48 MB free | None |
| 1%; 30%, with the log on another disk | 25 documents each 1.8 s, for 200 s | Full after 36 batches; 139 errors | 2 MB free after 56, and full after 91; 46 errors | Full after 83; 61 errors |
| 1%; 30% | 40 documents each 1.4 s | Edits fail at times from 32 s on, and always from 123 s on | Always from 48 s on | Nearly always from 57 s on |

In the last row the log alone outgrows the disk. The old cleaner lasted longer because each restart for a full disk closed the removed segments.

**Cost.** A second listing of the segments each time the cleaner wakes. On a nearly full disk it copies at most half of the free space within `snapshot_retention`, and it pauses during a backup once the segments that this retains exceed the free space.

**Tests.** `TestCleanerLeavesFreeSpaceWhileRemovedSegmentsStayOpen`.

## Open

These three were [fixed later](full-disk-stopped-writes-despite-garbage.md).

- Writes that take half of the free space within `snapshot_retention` still fill the disk, as in the last two rows. Only an earlier expiry of old heights would return the space sooner.
- The passes of a purge do not have this bound, because it must finish.
- The next checkpoint makes the copies for a segment of the index, and rewrites more than that segment's live records: 12 times as much in one test.
  A store with an index of an eighth of its 23 MB and 4% free fell from 1,073 to 105 KB free in one checkpoint. That may be why the independent test once saw such a state stay full. A voter with 800,000 documents of 100 bytes and 4% free did not fill its disk, before or after.

[A prototype](../prototypes/cleaner-counts-rewritten-partitions.patch) counted each partition with a record in a selected segment whole. It kept 1,017 KB free in that store. In eight other small stores, it prevented the one fall to a quarter of the free space,
but freed nothing in two where the present code does, because its estimate is too high. So it was rejected.
