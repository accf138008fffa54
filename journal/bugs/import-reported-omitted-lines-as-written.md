# Import reported omitted lines as written

- **Found by** an independent test of import.
- **Symptom.** A batch after a rejected one was sent again without some lines. The report listed its range without a count of omitted lines.
- **Cause.** `reportOmittedLines` counted only the prefix before the failed batch.
- **Fix.** `updateOmittedLinesAfterFailure` counts those of later batches.
- **Test.** `TestReportCountsOmittedLineOfBatchAfterFailure`.
- **Cost.** None.
