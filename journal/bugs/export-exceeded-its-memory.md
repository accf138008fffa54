# `export` of large documents exceeded its 128 MiB

**Found by** an independent test of the operator's tools.

**Symptom.** 3,000 documents of 55 KB took 313 to 325 MiB.

**Cause.** The first page of each collection asked for 1,000 rows, before the command knew their size.

**Fix.** It asks for 16, which fit a page at the largest size, and doubles from there. A page aims at 2 MiB, not 4.

An independent test of the fix measured 284 to 287 MiB for large documents after many small ones. The only bound that the command knows beforehand is the schema's, which
would give a collection with one default string 32 rows a request in place of 1,000. So it now stops a download at 8 MiB, and asks for 16 rows again. It also writes a
page through a buffer of 2 MiB, because a response carries equal bodies once and its lines can be far larger. One run gave 40 MiB for equal bodies, and 59 MiB for distinct ones.

**Cost.** Six more requests for each collection, and after each stopped download.

**Tests.** `TestExportOfLargeDocumentsStaysWithinItsMemory`, `TestExportOfLargeDocumentsAfterSmallOnes`.
