# `backup` exited 0 with an old state, and one false status blocked it

**Found by** reading the manual, which stated both as limits, and by an independent test's lead on a leader's crash.

**Symptom.** A replica that had missed 10 writes, and reached no member, gave a backup without them and no error. `archive snapshot` did the same. A member whose status had a height of 2^60 failed every backup.

**Cause.** The command accepted a state unless an unproven status contradicted it.

**Fix.** [Half of the voters must confirm the state](../backup-completeness.md), over the peer network. That entry has the cost.

**Test.** `TestBackupOfAStaleReplicaThatReachesNoMemberIsRefused`, `TestFalseStatusCannotFailABackup`, which both fail on 39b53940, and the two tests of `write_survey_test.go`.
