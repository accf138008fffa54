# A backup ignored the certificate of a survivor without a state

**Found by** an independent test of [the comparison with other survivors](backup-ignored-a-survivors-certificate.md).

**Symptom.** One survivor was far behind, and the other had a corrupt state and intact certificates. `backup` exited 0 with 1 of 10 posts.

**Cause.** Only a pipeline opened the certificates, so a replica that was `syncing` or `recovering` reported no `missing_height`.

**Fix.** A replica reads its certificates before it opens its state, and reports the highest between pipelines too.

**Cost.** One more read of that file and one sync of its directory at each start.

**Test.** `TestBackupIsRefusedBelowTheCertificateOfASurvivorWithoutAState`.
