# An omitted line stopped the checkpoint of an import

**Found by** an independent test of the operator's tools.

**Symptom.** An import omitted lines 2 and 3, which lines 5,002 and 5,003 replace, and failed at line 5,001. It reported lines 1 to 5,000 as written.
The next run started at line 1 without a notice, and overwrote an edit of the document of line 3,001.

**Cause.** `Position` must not pass an omitted line before its replacement is written, and nothing else recorded the receipts in between.

**Fix.** The checkpoint also has the prefix whose batches have a receipt, and a bit for each of its omitted lines that is not yet replaced. If that prefix is unchanged,
the next run sends only those lines of it. Otherwise, or from a pipe, it prints a notice and starts at `Position`. A failed run prints the count of those lines and the first one.

**Rejected on reading.** Recording those batches in `LaterDocuments` would rewrite a hash of every document so far with each batch.

**Cost.** The ids of the omitted lines stay in memory until they are replaced. The resumed run hashes the prefix once more, and parses it. Neither was measured.

**Test.** `TestResumedImportKeepsAnEditAfterAnOmittedLine`.
