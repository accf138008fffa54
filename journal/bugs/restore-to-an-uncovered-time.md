# `restore --until-time` gave an earlier state

**Found by** two independent tests.

**Symptom.** A time between two snapshots without blocks, or inside a missing object that also had the next snapshot's height, restored the last state before it with exit status 0. Acknowledged writes from before that time were absent.

**Cause.** Only a height was compared with the request. The listing, the restore and the pruning each derived their own view of the archive, and a hole that ended after the next snapshot was taken for a writer's restart.

**Fix.** All three read the archive's [spans](../archive-coverage.md). A time or height outside them is refused with the nearest state on each side. A hole is damage unless the blocks resume right after a snapshot.

**Cost.** A time after the newest state is refused too, because the cluster may have had later writes. A restore reads every index, not only those from its base on.

**Test.** `TestUncoveredHeightOrTimeNamesTheNearestStates`, `TestMissingObjectWithTheNextSnapshotFailsTheRestore`. Two older tests restored an uncovered time, and now use the exact one.
