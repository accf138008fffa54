# One damaged entry blocked the whole outbox

**Found by** a reading of the code in an independent test.

**Symptom.** With one damaged record, `Flush` failed, and only `Delete` helped, which discards the intact entries too.

**Cause.** An unreadable entry could neither be sent nor skipped.

**Fix.** `Flush` skips a damaged or missing entry through the position, with the outcome `damaged`. A record of another cluster or version is still an error.
If an unrecorded attempt had applied that entry, its digest cannot be checked, and the outbox diverges.

**Cost.** None.

**Test.** `TestDamagedEntryDoesNotStopTheOthers`.
