# A lease stopped the cleaner, and overlapping ones a purge

**Found by** an independent test. Both came with the bounds on the copies of [the cleaner](cleaner-filled-a-nearly-full-disk.md) and of [a purge](../disk-space.md), so no release has them.

**Symptom.** With one lease on a disk of 2.7 times the state, the garbage grew until the replica restarted. Under overlapping leases of several addresses, a purge never ended.

**Cause.** Both waited for the removed segments to be released, including those that a view keeps for hours.

**Fix.** They wait only for those that old heights keep. The former bound remains for the cleaner's copies out of a view's own segments, which free nothing yet.

**Cost.** A purge beside a lease may copy until the disk is nearly full.

**Test.** `TestViewThatKeepsMoreThanIsFreeStopsNeitherTheCleanerNorAPurge`.
