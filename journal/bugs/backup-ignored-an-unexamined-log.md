# A backup ignored the log of a survivor without a state or certificates

**Found by** reading, and then reproduced.

**Symptom.** One survivor was behind. The other had the acknowledged writes in its log, but neither a state nor certificates. `backup` exited 0 without those writes.

**Cause.** Only a pipeline looked for writes in the log, and a status without that height meant that there were none.

**Fix.** A replica reports `unexamined_log` unless its log is empty or it has examined all of it. That also covers a replay that makes no progress, a read error, and a replica between two restarts. Unless
some member serves with a leader, `backup` then needs `--allow-loss`. Scanning the log without a state was rejected: the writes before the log's start would stay unknown.

**Test.** `TestBackupIsRefusedBesideTheLogOfASurvivorWithoutAStateOrCertificates`.
