# An erased key returned after a power loss

**Found by** an independent test of the storage, as a lead from reading the code.

**Symptom.** A removed replica had its `data` on another disk. A copy of its ext4 image, taken after it had erased `replica.key` and stopped, still had the key, which can sign for its old epochs.

**Cause.** `eraseKeys` did not sync the directory. On one disk, a later sync of the log usually hid that.

**Fix.** It syncs the directory. So does `serve` after it creates `data`, which no test shows, because ext4 commits that with the log.

**Test.** `TestErasedKeyStaysErasedAfterAPowerLoss`, which needs the privilege to mount an image.
