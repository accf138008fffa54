# A writer deleted its complete snapshot from the archive

**Found by** a review of the archive's rules for concurrent writers.

**Symptom.** A writer paused after it had created the index of snapshot N, and a second one added N+1 on top of it. The first then deleted N, which had been listed, and reported that it was discarded. N+1 stayed whole.

**Cause.** Pruning can free the name of an index, so a writer checks afterwards that its snapshot is not a late duplicate. It took any later snapshot as proof of that.

**Fix.** Each index has the digest of its predecessor. A writer deletes its index only if later snapshots exist and N+1 is absent or has another digest.
The presence of N−1 would have needed no field, but the first snapshot has no predecessor, and N−1 can expire while N is valid.

**Test.** `TestSnapshotStaysIfItsSuccessorFinishesFirst`.
