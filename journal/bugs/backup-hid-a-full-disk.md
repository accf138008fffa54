# `backup` hid the full disk of its replica, and advised `--allow-loss`

**Found by** an independent test. 39b53940 has it too.

**Symptom.** With `data/state` full, the error said only that the replica has a later state, and advised a backup without the writes since. Freeing some space would have given a complete one.

**Cause.** The lease fell back to the last checkpoint, and dropped the error of the new one.

**Fix.** Both errors of `backup` and `archive snapshot` now say to free space on the replica, and have the checkpoint's error.

**Test.** `TestBackupNamesTheFullDiskOfItsReplica`.
