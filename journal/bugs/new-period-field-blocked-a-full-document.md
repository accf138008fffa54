# A new period field blocked the updates of a full document

**Found by** an independent review of 39b53940.

**Symptom.** After a field with `period_seconds` was added, each update that did not shorten a document within about 9 bytes of 128 KiB was `invalid_document`.

**Cause.** The cluster sets the field in each write, which took the body above the limit.

**Fix.** From rules version 5, such a document keeps lacking the field until it has room. The uniqueness check already fails while a document lacks one. Refusing the schema change would exclude each collection whose limits allow 128 KiB, and those cannot be lowered.

**Cost.** None. An import of that document, as from an export, is still refused for its size, because the target may have a unique index on the field. `TestKnownIssueDocumentWithoutRoomForAPeriodFieldCannotBeImported` shows that.

**Test.** `TestDocumentWithoutRoomForANewPeriodFieldCanBeUpdated`.
