# A line could not take the unique value of an account that the import had deleted

**Found by** an independent test of `import`.

**Symptom.** A file deleted `ann` and gave her handle to `bob`. Every run failed with `unique_violation`.

**Cause.** Later blocks delete an account's documents. Both lines were in one atomic batch, so the deletion never started. In separate batches, they raced.

**Fix.** Deletions have their own batches, which count as written once each deletion is `done`.

**Cost.** 20 deletions between documents took 8.3 s, not 0.3 s, and 3,000 consecutive ones 4.2 s, not 0.6 s (one replica, 2 vCPUs).
A [blocked deletion](blocked-deletion-stopped-the-others.md) now blocks the import.

**Test.** `TestImportReusesTheUniqueValueOfAnAccountThatItDeletes`.
