# A `restore` that filled the disk could not put `members.json` back

**Found by** an independent test of the operator's tools.

**Symptom.** The disk had room for one of four states. After the failure, all four rosters were changed, and each replica refused its original `data/`.

**Cause.** [The first fix](failed-restore-changed-members.md) rewrote the rosters while the partial copies still filled the disk. It also skipped a roster whose save failed after the rename.

**Fix.** The restore reads every roster first. After a failure it empties the data directories, and then rewrites each roster that differs. In that order, a kill
cannot leave a restored state beside an old roster either.

**Cost.** None.

**Test.** `TestRestoreOnAFullDiskLeavesTheRostersUnchanged` tries each disk size until the restore fits. It needs the privilege to mount a tmpfs.
