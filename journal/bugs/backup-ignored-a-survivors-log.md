# A backup ignored a later write in another survivor's log

**Found by** an independent test of backup and restore.

**Symptom.** Two of four disks were lost. One survivor had stopped early, and the other had an acknowledged write in its log, but no certificate for it.
`backup` took the state of the first and exited with 0.

**Cause.** The command compared only certified heights. A replica checked only its own log, and fetches no entry above a peer's stored commit index.

**Fix.** A replica without a leader reports `logged_write_height`. The command waits for those replicas to finish their replay, and refuses a lower state
unless `--allow-loss` is set. Stopping at the first replica's refusal would not have covered a survivor on another host.

**What remains.** A survivor that has neither a state nor certificates reports nothing about its log.

**Test.** `TestBackupIsRefusedBelowTheLogOfAnotherSurvivor`.

**Cost.** Without a leader, status requests read the uncommitted entries at most once a second. Not measured.
