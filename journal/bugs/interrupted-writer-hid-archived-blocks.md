# An interrupted writer hid the blocks of another

**Found by** an independent test.

**Symptom.** One of two `archive blocks` was killed while it caught up. `archive list` fell from height 92 to 6, and `restore` omitted 10 archived posts with exit status 0.

**Cause.** Its last object had no certificate, and reached beyond the other's. The selection took that object, skipped the certified ones inside it as redundant, and then went back to the last certificate before it.

**Fix.** A span ends at the highest certificate that it can reach, also inside a longer object. A replay stops at that height, and compares it there.

**Cost.** None.

**Test.** `TestInterruptedWriterHidesNoBlocksOfAnother`.
