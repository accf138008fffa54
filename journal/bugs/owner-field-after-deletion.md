# A new owner field made check fail, and the cluster impossible to copy

**Found by** an independent test of the state machine. A collection gained an `owner_field` that named a deleted account. `check` failed on a healthy replica,
and neither its export nor its backup could seed a cluster.

**Cause.** The schema change did nothing for those documents, while the bulk load took their absence for an invariant.

**Fix.** The task [`finish_deletions`](owner-field-during-deletion.md) deletes them. They still exist while it runs, and in clusters that bbfbd88 changed, so the
tools accept that state: `check` passes and names each such account, and a bulk load stores its deletion as running again, as a live import does. In an
existing cluster, repeating `account delete` removes the documents. I did not plan the task for all collections at the upgrade, which would scan all data of every cluster.

**Cost.** If any deletion is done, a bulk load sorts the owners before it builds the indexes, and no longer beside that.

**Tests.** `TestNewOwnerFieldDeletesTheDocumentsOfDeletedAccounts` and `TestCopyOfAStateWithDocumentsOfADeletedAccountDeletesThem`.
`TestCheckReportsADocumentOfADeletedAccount` replaces `TestCheckFindsADocumentOfADeletedAccount`, which expected the failure.

An independent test of the fix showed that `import` refused an export with a document of a `done` account, because only running deletions came last. Export now reads the
accounts a second time and prints every deleted one last, which also holds none of them in memory: `TestExportWithADocumentOfADeletedAccountImports`.
