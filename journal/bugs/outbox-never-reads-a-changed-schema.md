# A writer that only used its outbox never read a changed schema

**Found by** an independent test.

**Symptom.** After a field was dropped and declared again, 30 of 30 entries were deleted as `invalid_document`.

**Cause.** Only `Session.Submit` read the schema again after that rejection, and the outbox took it as final.

**Fix.** After `invalid_document` or `unknown_collection`, `Flush` reads the schema at or above the rejection's height. If that differs from the one it used, it encodes the entry again. All 30 apply.

**Cost.** One read for each such rejection.

**Test.** `TestOutboxReadsAChangedSchemaBeforeItGivesUpAnEntry`.
