# A state from before a restore could join the restored cluster

**Found by** an independent test of backup and restore, as a lead from the code.

**Symptom.** An old `data/` beside a restored `members.json` started without an error. An operator gets there by copying that file to a
replica that missed the restore, and forgetting to delete its data.

**Cause.** Only `members.json` identifies a restore to the peers, and nothing compared it with the state.

**Fix.** `serve` exits if its checkpoint is below `restore_height`, and changes nothing: that state may be the only copy of later writes.

**Test.** `TestStateFromBeforeARestoreIsRefused`.
