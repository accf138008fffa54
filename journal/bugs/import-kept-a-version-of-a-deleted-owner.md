# With tombstones, an import kept a version that its file replaces and deletes

**Found by** an independent test of the operator's tools.

**Symptom.** `bob` is already deleted. A file gives a note to `ann`, in a later batch to `bob`, and then deletes `bob`. The import exited 0 and left `ann`'s version.

**Cause.** `bob`'s line was omitted on the assumption that his deletion had left a tombstone for its key. That holds only if he owned the key then.

**Fix.** Once the cluster rejects the line as `account_deleted`, it becomes a delete of its key, as in a collection without tombstones.

**Cost.** The delete leaves a tombstone, as the file does in a cluster where `bob` exists.

**Test.** `TestImportDeletesADocumentWhoseLastOwnerWasAlreadyDeleted`.

**Open.** Such a file cannot start over: `ann`'s line fails with `key_deleted` (`TestKnownIssueImportCannotStartOverAfterItLeftATombstone`).
Searching for replaced lines after that rejection too was considered, and not built: the line may be replaced by one that has the same tombstone, or be followed by the tombstone's own line.
