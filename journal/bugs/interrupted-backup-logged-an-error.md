# An interrupted backup made the replica log an error

**Found by** an independent test.

**Symptom.** Ctrl-C on `backup`, or SIGTERM to its replica, logged `backup failed` as an error, which is promised only for damage, a full disk or a lying leader.

**Cause.** The handler logged each failure of the transfer at that level.

**Fix.** It is a warning, unless the state is damaged. The handlers of the archive, of profiles and of a state sync log no failure of a transfer, and an export's requests already treat a closed store and an expired root as refusals.

**Cost.** None.

**Test.** `TestInterruptedBackupMakesTheReplicaLogNoError`.
