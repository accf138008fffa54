# `cluster init --skip-state` ignored `--backup`

**Found by** an independent test of backup and restore.

**Symptom.** The command and each `cluster load` exited 0, and the cluster had no document of the backup.

**Cause.** `--backup` was missing from the flags that exclude `--skip-state`. So was `--link-state`.

**Fix.** Both combinations are usage errors.

**Test.** `TestSkipStateRefusesFlagsThatItWouldIgnore`.
