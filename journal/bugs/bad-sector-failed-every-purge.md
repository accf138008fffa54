# A bad sector beside a dead record failed every purge

**Found by** a review of the errors of `ZeroRecords`.

**Symptom.** With an injected `EIO` on writes to one segment, each purge rewrote the index and then failed, and the taken-down document stayed. Only the scrubber could end that, after up to 26 hours at 400 GB, and only if the sector was unreadable too.

**Cause.** Only reads reported damage. The kernel reads a page before it overwrites a part of it, so zeroing also meets sectors that no query reads.

**Fix.** A media error of zeroing marks the segment as damaged. The cleaner removes it, and the next purge, a minute later, succeeds.

**Test.** `TestPurgeRemovesASegmentThatItCannotZero`.
