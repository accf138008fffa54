# An import that was killed before its report started over

**Found by** an independent test of `import`.

**Symptom.** With one replica paused, a kill in the last 2 s left neither a report nor a checkpoint. The same command then overwrote an acknowledged edit, or stopped with `account_deleted`.

**Cause.** The command removed the checkpoint, then waited for the replicas to reach its height, and then printed its report.

**Fix.** It removes the checkpoint last.

**Cost.** After a kill between the report and the removal, the next run resumes and writes nothing.

**Test.** `TestImportKeepsItsCheckpointUntilItHasPrintedItsReport`.
