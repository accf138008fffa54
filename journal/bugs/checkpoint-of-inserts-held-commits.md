# A checkpoint of inserted documents held commits

**Found by** an independent test with a disk of 125 MB/s and 400 inserts of 36 KB a second.

**Symptom.** With no garbage to clean, checkpoints caused gaps of up to 2.5 s between heights. After the [fix of the cleaner](cleaner-held-commits-during-a-checkpoint.md), 140 s still had a gap of 2.0 s and 565 failed writes.

**Cause.** A checkpoint pinned a snapshot for each piece of the index. Ascending keys put all new leaves in one piece, about 430 MB, and no evicted leaf was freed until that was written.
The stubs got their records only then, so the evictor wrote those leaves a second time.

**Fix.** The pin lasts for one leaf, and the stubs get their records every 16 MiB. That test then had a gap of 0.31 s and no failed write, in one run.

**Cost.** A pin and a mutex for each leaf that a checkpoint writes.

**Test.** `TestCheckpointOfOneLargePieceLetsSnapshotsExpire`.
