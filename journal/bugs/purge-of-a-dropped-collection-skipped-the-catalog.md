# The purge of a dropped collection skipped the catalog

**Found by** an independent test of [the erasure of reported keys](violation-keeps-a-taken-down-key.md).

**Symptom.** A taken-down key stayed in a segment, in an old report of duplicates, if its collection was dropped before the next purge.

**Cause.** `ListTreesToPurge` added `$schema` and `$jobs` only for a collection that still existed. The position of the scan that clears a tree is a key of that tree too.

**Fix.** A purge after a cleared tree includes both.

**Test.** `TestPurgeOfADroppedCollectionIncludesItsViolations`.

**Cost.** Such a purge also rewrites the segments that hold a schema or a job.
