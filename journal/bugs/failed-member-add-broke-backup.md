# An unfinished `member add` broke `backup` and `restore`

**Found by** an independent test of membership changes under faults. While `member add --dir CLUSTER/replica-N` ran, and after it had failed, both commands on the cluster's directory failed with "members.json: no such file or directory".

**Cause.** `member add` must store the keys before it records the change, and writes the other files afterwards. The commands took every `replica-N` for a replica. `check` and `cluster up` share that code.

**Fix.** A directory with neither `members.json` nor `replica.json` counts as absent. Also, `member add` wrote `replica.json` after a failed write of `members.json`, and then refused to run again; it now stops at that error.

**Test.** `TestBackupAndRestoreSkipTheDirectoryOfAnUnfinishedAdd`. The independent test's script passes. No test covers the failed write.

**Cost.** None known.
