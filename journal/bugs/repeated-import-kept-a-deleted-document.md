# A repeated import kept an earlier version of a deleted document

**Found by** an independent test of the operator's tools.

**Symptom.** A file gives a note to `ann`, later to `bob`, and then deletes `bob`. Its second import exited 0 and left `ann`'s version.

**Cause.** The rejected batch was [sent again](import-could-not-start-over.md) without `bob`'s line, on the assumption that his deletion removes the stored document.

**Fix.** What becomes of a line whose owner a later one deletes depends on its collection:

| Collection | The line |
|---|---|
| The primary key has the owner | Is omitted, as before |
| No tombstones | Becomes a delete of its key |
| Tombstones | Is kept until the cluster rejects it as `account_deleted`. It then [becomes a delete](import-kept-a-version-of-a-deleted-owner.md) |

With tombstones, an early delete would be permanent, and a run that stopped before the account's line could not be repeated.

**Cost.** With tombstones, a repeated batch is sent once more for each deleted owner in it.

**Test.** `TestRepeatedImportDeletesADocumentWithItsLastOwner`.
