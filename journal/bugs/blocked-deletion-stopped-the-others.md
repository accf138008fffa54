# A deletion above the work limit silently stopped every account deletion

**Found by** a review of the cost of [the limit](unbounded-deletion.md).

**Symptom.** On a cluster upgraded from cc41a0b, one document had 110 referrers of 128 KB in 12 pinned indexes. `account delete` of its owner never ended, nor did that of an
unrelated account. `status` and the log showed nothing.

**Cause.** The step was omitted whole, so the next one started at the same document.

**Fix.** The step runs again without that deletion. An account's job goes to the end of the queue, and a scan passes the document and makes its account await the next pass.
The replica logs the account and the collection, and `status` shows them with the remedy until no job is left. `account delete` points to `status` after 5 s.

The account itself then waited for a lower `pin_limit`, until [a later fix](large-deletion-blocked-its-account.md).

**Cost.** A scan repeats while one of its accounts is blocked, at the usual pace of jobs.

**Test.** `TestKnownIssueDeletionIsBlockedIfItsSchemaExceedsTheLimitWithoutPins` covers the fix.
