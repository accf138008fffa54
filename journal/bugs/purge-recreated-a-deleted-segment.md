# A purge created a file in place of a deleted segment

**Found by** a review of `ZeroRecords`.

**Symptom.** A segment was deleted under a running replica, which still read it through its open file. After a purge, the path had a file of zeros. The scrubber found nothing, so the replica never rewrote the leaves that it could still read,
and lost them at its next start.

**Cause.** Zeroing opens the path for writing, which creates a missing file. The scrubber checks that the path exists, and reads the open file.

**Fix.** Only a file with exactly one hard link is zeroed. A purge cleans any other.

**Test.** `TestZeroingRefusesADeletedSegment`.
