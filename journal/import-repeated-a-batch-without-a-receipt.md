# A resumed import repeated an applied batch that had no receipt (open for a late resume)

**Found by** the author of [the fix for lines with a receipt](import-repeated-written-lines.md).

**Symptom.** An import of 40,000 documents was killed at a random time, every 50th written document was edited, and the import was resumed. Of 10 such trials, 7 had edits, and each of those lost some: 260 of 316.

**Cause.** The checkpoint did not say which write had which lines, so the next run sent them all again.

**Fix.** The checkpoint has the write id, the bounds and the digest of each batch before that is sent. The next run resolves the ids, and skips the applied batches if the input up to them is unchanged.
Saving the id after `Submit` would leave a gap for a kill, so `SubmitWithCallback` reports it before the session saves the write.
In 10 trials, half of them with a second kill, none of 372 edits was lost, and no line was missing.

**Cost.** A run that follows a kill at once waits up to 30 s for a batch that was signed and never arrived, as 1 of those 10 did. With a separate write of the checkpoint for the id, 4 of 10 did.
100,000 small documents took 2.6 to 3.3 s, and 2.6 to 3.1 s before, in four alternating runs with one replica on 3 shared vCPUs.

**Open.** A result is retained for 2.5 minutes after the signing. A trial that resumed after 155 s lost 100 of 120 edits: `TestKnownIssueResumedImportOverwritesAnEditOfAnUnacknowledgedLine`.
No client can then learn the outcome. "The line was applied, and an update followed" and "it was not, and two updates followed" can leave the same documents and the same change stream.

| Option for a late resume | Why it was not built |
|---|---|
| Skip each line whose key has changed | It drops a line that was not applied. If that line changed an owner, a later deletion [removes the document](import-omitted-lines-lost-a-document.md) |
| Stop at each such line | It is safe, but must first read every change since the kill, up to 100 million, and the operator must edit the input |
| Retain the results of imports for as long as the change stream | It is exact, but changes the certified state, its pruning and what a proof of an absent result means |

**Tests.** `TestResumedImportKeepsAnEditOfAnUnacknowledgedLine`, `TestResumedImportWritesAChangedLineOfAnUnacknowledgedBatch`. The earlier tests of a kill get expired write ids, so that they still repeat their batches.
