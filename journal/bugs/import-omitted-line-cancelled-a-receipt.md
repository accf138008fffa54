# An omitted line made a resumed import repeat its written replacement

- **Found by** an independent test of import.
- **Symptom.** The replacement of an omitted line got its receipt after a rejected batch. The resumed run sent both lines, and overwrote an acknowledged edit.
- **Cause.** `recordWrittenBatch` did not update `OmittedLines` for a batch after a failed one. In the next run, the omitted line removed its id from `LaterDocuments`.
- **Fix.** `updateOmittedLinesAfterFailure` removes the omitted lines that such a batch replaces.
- **Test.** `TestBatchAfterFailureRemovesOmittedLineThatItReplaces`.
- **Cost.** A map lookup for each record of those batches.
