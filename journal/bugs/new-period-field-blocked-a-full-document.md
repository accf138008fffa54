# A new period field blocked the updates of a full document

**Found by** an independent review of 39b53940.

**Symptom.** After a field with `period_seconds` was added, each update that did not shorten a document within about 9 bytes of 128 KiB was `invalid_document`.

**Cause.** The cluster sets the field in each write, which took the body above the limit.

**Fix.** From rules version 5, such a document keeps lacking the field until it has room. The uniqueness check already fails while a document lacks one. Refusing the schema change would exclude each collection whose limits allow 128 KiB, and those cannot be lowered.

The export of that document could not be imported either. So an import and a bulk load now omit a period field that the line lacks and that does not fit, unless a unique index has it. No export comes from such a state.

**Cost.** An import encodes the body of a line without its period field once more.

**Tests.** `TestDocumentWithoutRoomForANewPeriodFieldCanBeUpdated`, `TestDocumentWithoutRoomForAPeriodFieldIsImportedUnlessThatIsUnique`.
