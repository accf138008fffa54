# A resumed import repeated two acknowledged lines of one key

**Found by** an independent test of `import`.

**Symptom.** A batch with two versions of a key was written after a rejected batch. The resumed import sent both again, and overwrote an edit.

**Cause.** The checkpoint holds one version of each key that was written after a failure, so the first version looked like a changed line.

**Fix.** A batch that repeats a key waits for all earlier ones, so it is never written after a failure. With a list of versions, a run could skip the first before it knows that the file still has the last.

**Cost.** Such batches are sent one at a time.

**Test.** `TestResumedImportKeepsAnEditOfARepeatedKeyThatItReportedAsWritten`.
