# A replica that had missed a restore blocked every `member` command

**Found by** an independent test of the operator's tools.

**Symptom.** After a restore, `cluster up` also started a removed voter, which `restore` skips. Each command then failed with "the replicas disagree about the members".

**Cause.** The commands required one restore height from every endpoint of `cluster.json`, so such a replica also prevented its own removal.

**Fix.** If the rosters differ in their restore, only those of serving replicas count. The first attempt took the greatest restore height, and an
independent test of the fix misled it by omitting `--height` on the last host.
`cluster up` does not start a removed voter that has missed the last restore.

**Test.** `TestReplicaThatMissedARestoreCanBeRemoved`.
