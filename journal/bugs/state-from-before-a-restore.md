# Data from before a restore joined the restored cluster

**Found by** an independent test of backup and restore as a lead, and reproduced by one of the operator's tools.

**Symptom.** One voter started with its old `data/` beside a restored `members.json`. It became the leader, and the three restored voters executed
and certified its old log. A discarded account deletion ran again, and removed a post that was acknowledged after the restore.

**Cause.** Only `members.json` identifies a restore to the peers, and nothing compared it with the data. Both logs use the same Raft indexes and terms.

**Fix.** `restore` and `serve` leave an empty file in `data/` whose name has the restore's height and digest, and `serve` exits if
`members.json` has others. A name has no content that a damaged sector could turn into a mismatch. Data of an earlier release has no such
file, so its checkpoint must not be below `restore_height`. Comparing only heights missed an old log without a state, and a restored
`data/` beside an old `members.json`.

**Cost.** That replica needs an operator. It does not discard the data by itself, which may be the only copy of the writes after the backup.

**Test.** `TestDataOfAnotherRestoreIsRefused`.
