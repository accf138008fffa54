# The report of a failed unique check keeps a taken-down key

**Found by** an independent test of takedowns. **It is open, and no fix has been tried.**

**Symptom.** After the takedown of one of two duplicates, `status` still printed its primary key, and a segment held it.

**Cause.** The violation is stored with the schema until the next schema change, and no purge covers that tree. By the code, the position of a job in `$jobs` is a key that no purge covers either.

**A fix** would drop a violation when one of its documents is removed, and list both trees for the purge. That changes execution, so it needs a rules version.

**Test.** `TestKnownIssueViolationKeepsATakenDownKey`.
