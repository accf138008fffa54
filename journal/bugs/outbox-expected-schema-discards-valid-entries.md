# The outbox discarded entries that it had encoded by ExpectedSchema

**Found by** an independent test.

**Symptom.** Two valid posts got the outcome `invalid_document` and were deleted. The app's schema file had a new optional field that was not its last.

**Cause.** `Enqueue` stored an entry only in the field numbers of `ExpectedSchema`, which follow the file's order. The cluster appends a new field.

**Fix.** An entry also has its values by field name, and each attempt encodes it by the proven schema. [The design](../outbox-attempts.md) has the options, and the limits for entries of 39b53940.

**Cost.** The record of a post of 220 bytes grew from 1,000 to 1,483 bytes.

**Test.** `TestOutboxEncodesEachKindOfOperationByTheProvenSchema`, `TestStorageOfRelease39b53940OpensAndApplies`, and for at most once `TestEntryThatAppliedInAnotherEncodingDoesNotApplyAgain`.
