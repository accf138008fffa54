# A purge left taken-down text in the tail of a segment

**Found by** an independent test of the store under crashes.

**Symptom.** After a kill during a checkpoint and a later takedown, the replica logged its purge and still had the text on disk.

**Cause.** A segment can be longer than its entry in the manifest. The entry's tags name only the trees of the committed part, and a purge selects segments by tag.

**Fix.** Such a segment gets every tag when it is opened, so the next purge of any tree cleans it. That also serves account deletions and
drops. Truncating it would change a file that `--link-state` shares, and needs a call that the file system interface lacks.

**Cost.** A purge copies up to three more segments for each crash. A tail that bbfbd88 has already missed goes with the next purge.

**Test.** `TestPurgeErasesTheUncommittedTailOfASegment`.
