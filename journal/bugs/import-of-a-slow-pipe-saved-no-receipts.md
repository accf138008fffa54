# An import of a slow pipe saved no receipts and retried no batch

**Found by** an independent test of [the fix for a stalled pipe](import-blocked-on-a-stalled-pipe.md).

**Symptom.** At 50 lines/s, the checkpoint was at line 0 after 200 s. A batch that met an outage of 12 s was retried only after its result was pruned, which failed the import.

**Cause.** The import collected receipts only when its window was full, or when a single read blocked for 1 s.

**Fix.** That second is now the sum of the reads. The same script writes all 11,000 lines, and its checkpoint follows.

**Cost.** An import waits for its batches once for each second that it waits for input.

**Test.** `TestImportOfASlowPipeRecordsItsReceipts`.
