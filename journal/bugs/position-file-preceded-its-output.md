# `changes --position-file` skipped changes after a power loss

**Found by** an independent test of 39b53940.

**Symptom.** With its output in a file, the resumed command exited 0, and the file had 10 of 50 changes.

**Cause.** The position was synced, and the output never was.

**Fix.** An output that is a regular file is synced before each position.

**Cost.** One more sync for each page.

**Test.** `TestPositionFileNeverPrecedesItsOutputAfterAPowerLoss`, on a copy of a mounted ext4 image.
