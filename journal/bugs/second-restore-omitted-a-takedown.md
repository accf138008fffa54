# A second restore omitted a takedown

**Found by** a review of how a restore finds the takedowns after its height.

**Symptom.** After a snapshot, a collection was added, and one of its documents was written and taken down. The cluster was restored to that snapshot, and a new snapshot was added.
A restore to the height of the write then had the document, without `--skip-later-takedowns`.

**Cause.** The restore read the tombstones of the newest state, and of the last state before each snapshot with another schema. The first restore had undone both the collection and the tombstone, so the schemas were equal.
A restore from an older file, or with `--skip-later-takedowns`, undoes tombstones too.

**Fix.** Each index has the height of the cluster's last restore. Where two consecutive ones differ, the restore also reads the last state before the later one.

**Test.** `TestRestoreAppliesATakedownThatAnEarlierRestoreHasUndone`.
