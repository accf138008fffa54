# A failed `restore` left `members.json` changed

**Found by** an independent test of backup and restore.

**Symptom.** A restore of a cluster directory failed on a full disk. With the original `data/` moved back, those replicas had a new
`restore_height` and no longer connected to a replica on another host.

**Cause.** The rosters were saved before the state was installed, and the cleanup emptied only `data/`.

**Fix.** The original files are written back after any error. The order stays, because a kill must not leave a restored state beside
the old cluster's roster. The opposite pair, which a kill can leave, is [refused at the start](state-from-before-a-restore.md).

**Test.** `TestFailedRestoreLeavesTheRostersUnchanged`.
