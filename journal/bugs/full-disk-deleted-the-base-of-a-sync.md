# A full disk deleted a damaged state although no leader existed

**Found by** a review of changed tests. `TestFullDiskDeletesACorruptStateOnlyOnceALeaderExists` had gained a damaged manifest, which takes it past the sync in place.

**Symptom.** With an intact manifest, a replica whose disk filled up during a sync deleted its damaged state while the cluster had no leader. No write was lost, but that state could still have supplied its intact leaves to the others.

**Cause.** A sync in place counted its base as redundant, because the offered height was not lower. That does not show that the peers can read all of their state.

**Fix.** As in 57db603, a state that does not open is deleted only once a leader exists.

**Test.** `TestFullDiskDeletesTheBaseOfASyncOnlyOnceALeaderExists`.
