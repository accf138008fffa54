# A backup ignored the certificate that another survivor held

**Found by** an independent test of the recovery fixes.

**Symptom.** One replica was far behind, another had lost its log, and the other two their disks. `backup` of the cluster's directory exited 0 with 1 of 10 posts, although the second replica refused its own backup.

**Cause.** The command compared only the heights that the members can supply. A certificate of a later state, without its blocks, was in no status.

**Fix.** The status has `missing_height` and `missing_root`. A backup below that height fails, unless it has that root.

**Test.** `TestBackupIsRefusedBelowTheCertificateOfAnotherSurvivor`.
