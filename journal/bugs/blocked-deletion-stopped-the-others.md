# A deletion above the work limit silently stopped every account deletion

**Found by** a review of the cost of [the limit](unbounded-deletion.md).

**Symptom.** On a cluster upgraded from cc41a0b, one document had 110 referrers of 128 KB in 12 pinned indexes. `account delete` of its owner never ended, nor did that of an
unrelated account. `status` and the log showed nothing.

**Cause.** The step was omitted whole, so the next one started at the same document.

**Fix.** The step runs again without that deletion. An account's job goes to the end of the queue, and a scan passes the document and makes its account await the next pass.
The replica logs the account and the collection, and `status` shows them with the remedy until no job is left. `account delete` points to `status` after 5 s.

**Open.** The account itself waits for a lower `pin_limit`, and a blocked `finish_deletions` task still holds every deletion. Finishing by itself needs either an unbounded step, which the
limit exists to prevent, or a job that removes the document's pins in steps. That job was not attempted.

**Cost.** A scan repeats while one of its accounts is blocked, at the usual pace of jobs.

**Test.** `TestKnownIssueDeletionAboveTheWorkLimitBlocksItsAccount` covers the fix and the open part.
