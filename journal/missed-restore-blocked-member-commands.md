# A replica that had missed a restore blocked every `member` command

**Found by** an independent test of the operator's tools.

**Symptom.** After a restore, `cluster up` also started a removed voter, which `restore` skips. Each command then failed with "the replicas disagree about the members".

**Cause.** The commands required one restore height from every endpoint of `cluster.json`, so such a replica also prevented its own removal.

**Fix.** A roster with a lower restore height must agree only on the first members. The write's condition proves the list of changes in any case.
`cluster up` does not start a removed voter that has missed the last restore.

**Test.** `TestReplicaThatMissedARestoreCanBeRemoved`.
