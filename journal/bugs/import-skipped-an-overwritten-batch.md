# A resumed import skipped a batch that other input had overwritten

**Found by** an independent test of [the resolution of sent batches](import-repeated-a-batch-without-a-receipt.md), which caused it.

**Symptom.** Imports of two versions of a file were each killed, and the first version was then finished. It exited with 0, but one document had the second version's text.

**Cause.** A new batch removed only the checkpoint's entries for its own lines. The entry of a later, applied batch stayed, although the second version wrote one of its keys on an earlier line.

**Fix.** A batch that replaces an entry of other input also removes all later entries. An entry does not count either if `LaterDocuments` has another body for one of its keys.

**Tests.** `TestImportRepeatsTheBatchesAfterOneOfOtherInput` and `TestOverwrittenBatchDoesNotCountAsSent`. The finder's script passes.

The same test showed that the 2.5 minutes of a result count from the signing, so an import that times out after 120 s leaves only 30 s. The documents now say so.
Its script for that case still loses the edit, because the batch's only document was edited. That is `TestKnownIssueResumedImportOverwritesAnEditOfAnUnacknowledgedLine`.
