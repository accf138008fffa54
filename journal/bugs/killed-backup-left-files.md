# A killed `backup` left hidden copies of the state

**Found by** a review of the commands.

**Symptom.** After SIGKILL, a hidden partial backup and a `.verify-*` directory stayed for good, with any content that was taken down later. `cluster init --backup` had the same flaw in `$TMPDIR`.

**Cause.** Only deferred calls removed them.

**Fix.** Each run has one temporary directory with a locked file. It first removes those beside it whose lock is free. A fixed name would not do, because backups have
dated names and may overlap. Leftovers of earlier releases have no lock to tell them from a running backup, so the changelog says to delete them.

**Cost.** One listing of the directory. A file system without `flock` keeps the leftovers.

**Test.** `TestBackupRemovesTheFilesOfAKilledOneOnly`.
