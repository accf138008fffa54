# One voter on another cluster's data halted the cluster

**Found by** an independent test of the operator's procedures.

**Symptom.** One of four voters had the right keys and `members.json`, and the `data/` of an earlier cluster. Its log had a higher term, so it became the leader, and the others committed that log, with its membership changes.

**Cause.** Nothing in `data/` was compared with the cluster id, and all clusters start at the same Raft index and term. It is the twin of [data from before a restore](state-from-before-a-restore.md).

**Fix.** The name of the restore mark has the cluster id, and `serve` exits on another. Earlier releases wrote no mark, so the certificate of the checkpoint is compared too.
Their directories of a cluster's first 30 s have neither, and are not recognized.

**Test.** `TestDataOfAnotherClusterIsRefused`.

An independent test then copied a new replica's directory over an earlier release's, which replaced the checkpoint and left the log. The copy also brings the file `end`, which an older log must match exactly,
so that log is now set aside as corrupt: `TestOlderLogBehindANewEndFileIsCorruption`.
