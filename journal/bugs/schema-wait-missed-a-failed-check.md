# A wait for a schema change missed a failed uniqueness check

**Found by** an independent test of schema changes.

**Symptom.** `schema set --wait` exited with 0 although the index was not unique, because an unrelated change came before its other tasks ended.

**Cause.** Each change clears the violations, and both SDKs took their absence for success.

**Fix.** A wait remembers each index whose check or violation it has seen, and fails unless the final schema has it as unique. So it also fails if a later change cancels the check. The script now passes.

**Limit.** A wait that starts after the later change needed [another fix](late-schema-wait.md).

**Tests.** `TestWaitForSchemaChangeReportsAUniqueCheckAcrossALaterChange`, and "a wait for a schema change fails if…" in cluster.test.ts.
