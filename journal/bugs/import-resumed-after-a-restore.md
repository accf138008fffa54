# `import` skipped lines that a restore had removed

**Found by** an independent test of the operator's tools.

**Symptom.** An import stopped at a bad line 3,001, the operator restored a backup, corrected the line and ran the command again. It
exited 0 with 10 of 3,010 documents.

**Cause.** The checkpoint named a cluster and a line, and a restore keeps the cluster id.

**Fix.** A restore starts the change stream anew, and a client can prove where the stream starts. The checkpoint now has the height of the first
receipt. A run resumes only if the stream was not restarted since then, and still reaches back to the last receipt. The same check at the
end of a run catches a restore in the middle of it, which the import otherwise waits out like any outage.

`restore_height` in `/v1/members` would have been simpler, but is unproven. Comparing heights with times fails after a second restore.

**Cost.** An import that was interrupted longer ago than the stream's retention, 24 hours by default, starts over.

**Later.** An independent test of the fix showed that [starting over could fail](import-could-not-start-over.md). Against cc41a0b, which has no change stream, the last check failed with a bare
status 404 after every line was written. An import now asks before its first write, and the error says to upgrade the replicas: `TestImportWithoutAChangeStreamAsksForAnUpgrade`.

**Tests.** `TestImportStartsOverAfterARestore`, `TestRestoreDuringAnImportFailsIt`.
