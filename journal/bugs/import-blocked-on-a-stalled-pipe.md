# An import of a stalled pipe saved no receipts and ignored SIGINT

**Found by** an independent test of `import`.

**Symptom.** While standard input stalled, the checkpoint lagged by up to 16 acknowledged batches, and SIGINT did not end the process.

**Cause.** One goroutine read the input and collected the receipts, and its read could not be canceled.

**Fix.** Another goroutine makes each read. An interrupt abandons it, and after 1 s without input the import collects its receipts. An incomplete batch still waits for more lines.

**Cost.** One more copy of the input, 64 KiB at a time.

**Test.** `TestImportOfAStalledPipeRecordsItsReceiptsAndEndsAtAnInterrupt`.
