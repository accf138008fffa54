# Snapshots kept erased data after two restores

**Found by** an independent test.

**Symptom.** After a restore to a height before an account's deletion, and a second one to a height after it, every new snapshot had the account's posts.

**Cause.** A snapshot restarts the chains with erasures above the previous snapshot's height. The restored state had the deletion below that, and the chains were those of the discarded history.

**Fix.** A restore restarts the chains, as a schema change does.

**Cost.** The first snapshot after a restore stores each subtree whole that has more than one layer or has changed.

**Test.** `TestSnapshotAfterARestoreHoldsNoBytesOfAnEarlierDeletion`.
