# A resumed import repeated lines that had a receipt

**Found by** a review of the commands.

**Symptom.** After a kill within a batch that was split as `too_expensive`, the same command overwrote a user's edit of a written line, or failed with `unique_violation` in every run.
With random kills in 4,000 lines that move unique values, 7 of 10 imports ended that way. The batches that were written after a rejected one also overwrote edits.

**Cause.** The checkpoint had only the prefix of whole batches. A batch can be [repeated](import-could-not-resume.md) if all or none of it was written, but not after half of it.

**Fix.** The checkpoint advances after each part, and has the bounds of the part in flight, which the next run repeats as one write. For the batches after a failed one, it has a hash
of each id and body, so that those are skipped even if the correction moves their lines. All of 20 such imports then ended with the right documents.

**Cost.** Up to 750 KB in the checkpoint after a failure.

**Open.** A line that was applied without a receipt [can still be repeated](import-repeated-a-batch-without-a-receipt.md).
A key with two different lines after a rejected batch is repeated too.

**Tests.** `TestImportResumesAfterAKillWithinASplitBatch`, `TestResumedImportKeepsAnEditOfTheWrittenPartOfABatch`, `TestResumedImportKeepsAnEditOfABatchAfterARejectedOne`.
