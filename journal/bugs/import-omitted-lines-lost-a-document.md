# An import omitted a change of owner, and lost the document

**Found by** an independent test of `import`, the fourth to break the omission of lines.

**Symptom.** A file gave `ann`'s page to `carol`, deleted `ann`, and had another version of the page. Another line of the first batch was rejected, the transfer was omitted,
and the deletion of `ann` left a tombstone for the page. The same test showed four more failures:

- An omitted line did not release a unique value, so every run failed at a later line.
- A generated delete outlived the line that caused it, and the import exited 0 without a document.
- A killed import could not repeat a batch that had left a tombstone.
- The search for replaced lines timed out in a large file.

An error could also name an earlier line than the blocking one, and a run that had only omitted lines reported height 0.

**Cause.** To [repeat a batch](import-could-not-resume.md) or [start over](import-could-not-start-over.md), a rejected batch was sent again without the lines that later ones replace.
But an intermediate version has effects: it releases unique values, and decides whose deletion removes the document.

**Fix.** No line is omitted, and no delete is generated. 648e603 has that code. Each batch is now idempotent: it ends before a second version of a key
in a collection with a unique index, and account deletions get batches of their own. Such batches wait for all earlier ones, so nothing that conflicts with one follows it before its receipt is saved.
Repeating any prefix of an applied batch gives each document the unique values that it already has, so the checkpoint needs no bounds.

Saving each batch's write id was the alternative. Its result is retained for 2 minutes. After that, it needs a comparison with the stored documents, which an edit defeats.

**Cost.** One round trip for each such bound. Three alternating runs, with one replica on 2 shared vCPUs:

| Input | Before | After |
|---|--:|--:|
| 200,000 small documents | 6.9 to 10.9 s | 6.8 to 9.6 s |
| 30,000 documents of 1 KB | 1.7 to 2.3 s | 1.7 to 2.3 s |
| 500 consecutive versions of one key with a unique index | 0.3 s | 50 s |

**Open.** As in bbfbd88, an import that starts over stops at a line that conflicts with the effect of a later one: `TestKnownIssueImportThatStartsOverStopsAtAConflictingLine`.

**Tests.** `TestImportStopsAtADocumentOfADeletedOwnerAndLosesNoOther`, `TestImportRepeatsABatchThatWasWritten`, `TestImportNamesTheFirstRejectedLineAlthoughALaterOneReplacesIt`.
