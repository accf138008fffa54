# `export` of large documents exceeded its 128 MiB

**Found by** an independent test of the operator's tools.

**Symptom.** 3,000 documents of 55 KB took 313 to 325 MiB.

**Cause.** The first page of each collection asked for 1,000 rows, before the command knew their size.

**Fix.** It asks for 16, which fit a page at the largest size, and doubles from there. A page aims at 2 MiB, not 4. Large documents
that follow many small ones in one collection can still give one response of up to 64 MiB.

A tester of the fix measured 284 to 287 MiB for that case, which stays open as `TestKnownIssueExportOfLargeDocumentsAfterSmallOnes`. The only bound that
the command knows beforehand is the schema's, which would give a collection with one default string 32 rows a request in place of 1,000.

**Cost.** Six more requests for each collection.

**Test.** `TestExportOfLargeDocumentsStaysWithinItsMemory`.
