# The report of a failed unique check kept a taken-down key

**Found by** an independent test of takedowns.

**Symptom.** After the takedown of one of two duplicates, `status` still printed its primary key, and a segment held it. The deletion of the owner's account left it too.

**Cause.** The violation is stored with the schema until the next schema change, and no purge covered that tree. [The positions of jobs](purge-skipped-the-positions-of-jobs.md) had the same gap.

**Fix.** From rules version 3, a block after which one of the two documents is absent replaces both keys by a key of zero values, and every purge of a collection includes `$schema`.
Testing for absence also covers an ordinary delete before the takedown or the account deletion, and a takedown from before the upgrade, for which the upgrade starts a purge.

Dropping the violation was rejected, because `schema set --wait` would then report success for an index that is not unique. So were empty keys, because the clients of bbfbd88 decode both.

**Tests.** `TestViolationLosesTheKeyOfARemovedDocument`, `TestViolationKeepsTheKeysOfStoredDocuments`, `TestUpgradeErasesATakenDownKeyFromAViolation`, and
`TestTakedownErasesTheKeyFromTheReportOfDuplicates`, which searches the files of a replica process.

**Cost.** Each block reads two documents for each violation that still has its keys, at most 32. The erasure adds one schema change to the change stream, and a purge also rewrites the segments that hold a schema.
A client of bbfbd88 prints the zero values as the keys.
