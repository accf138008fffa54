# A resumed import repeated an applied batch that had no receipt (open for some late resumes)

**Found by** the author of [the fix for lines with a receipt](import-repeated-written-lines.md).

**Symptom.** An import of 40,000 documents was killed at a random time, every 50th written document was edited, and the import was resumed. Of 10 such trials, 7 had edits, and each of those lost some: 260 of 316.

**Cause.** The checkpoint did not say which write had which lines, so the next run sent them all again.

**Fix.** The checkpoint has the write id, the bounds and the digest of each batch before that is sent. The next run resolves the ids, and skips the applied batches if the input up to them is unchanged.
Saving the id after `Submit` would leave a gap for a kill, so `SubmitWithCallback` reports it before the session saves the write.
In 10 trials, half of them with a second kill, none of 372 edits was lost, and no line was missing.

**Cost.** A run that follows a kill at once waits up to 30 s for a batch that was signed and never arrived, as 1 of those 10 did. With a separate write of the checkpoint for the id, 4 of 10 did.
100,000 small documents took 2.6 to 3.3 s, and 2.6 to 3.1 s before, in four alternating runs with one replica on 3 shared vCPUs.

**Late resume.** A result is retained for 2.5 minutes after the signing. A later run reads the change stream from the batch's signing to its expiry, which is 30 s and not all the time since the kill.
It skips the batch if one block has a put of each of its keys, and one of those documents still equals its line. Otherwise it sends the lines again, in batches that suit the current uplink.
To be mistaken for a lost batch, other writers would have to change all of its keys in one such block, and one to the content of its line.

Imports of 20,000 documents were killed at a random line, edited in the same way, and resumed after over 155 s, about half of them with a second kill:

| Input | Trials of each build | Edits lost before | After |
|---|---|---|---|
| New documents | 5 | 880 of 960 | 0 of 760 |
| Every line replaces a document | 2 | 60 of 60 | 0 of 300 |
| Every second line equals its stored document | 2 | 400 of 480 | 280 of 300 |

No line was missing afterwards. One trial of the earlier build is omitted, because its export showed the state before the resume. A control confirmed that an export without `--session` shares a lease of that age.
A resume took 0.9 to 3.3 s, and 0.7 to 1.9 s before. Each batch that is not found costs a read of its 30 s of changes, with their documents.

**Open.** A line that changes nothing has no put, and a batch whose documents were all edited has no evidence: `TestKnownIssueResumedImportOverwritesAnEditOfAnUnacknowledgedLine`.
No client can then learn the outcome. "The line was applied, and an update followed" and "it was not, and two updates followed" can leave the same documents and the same change stream.

| Option for those batches | Why it was not built |
|---|---|
| Skip each line whose key has changed | It drops a line that was not applied. If that line changed an owner, a later deletion [removes the document](import-omitted-lines-lost-a-document.md) |
| Stop at each such line | It is safe, but the operator must edit the input |
| Retain the results of imports for as long as the change stream | It is exact, but changes the certified state, its pruning and what a proof of an absent result means |

**Tests.** `TestImportResumesAfterTheResultRetention`, `TestResumedImportKeepsAnEditOfAnUnacknowledgedLine`, `TestResumedImportWritesAChangedLineOfAnUnacknowledgedBatch`. The earlier tests of a kill get expired write ids, so that they still repeat their batches.
