# The cleaner could drop a record that was not linked yet

**Found by** an independent test of the store, as a lead from the code. A test that stops between the two steps confirmed it; no run of a replica has shown it.

**Symptom.** "store is corrupt: segment 0 does not exist" after a purge.

**Cause.** A checkpoint and an eviction append a leaf's record, and then store its location in the page. If the segment was sealed and
scanned in between, no page referred to the record, so it counted as dead and the segment was removed.

**Fix.** After it has listed the sealed segments, a pass of the cleaner or a purge waits for the checkpoint and the eviction step in progress.
`Store.Close` held the checkpoint's mutex while it waited for the cleaner, and now releases it first.

**Cost.** A pass can start one checkpoint later.

**Test.** `TestPurgeKeepsARecordThatIsNotLinkedYet`.
