# A struct's embedded pointer was dropped without an error

**Found by** an independent test of the clients.

**Symptom.** `Put` of a struct that embeds a pointer to an unexported struct stored none of its fields. An embedded `time.Time` and an unexported field with a tag were dropped too.

**Cause.** `appendMembers` skipped every unexported field, and expanded `time.Time` to no members.

**Fix.** The pointer and the tag are errors; reflection could not set either when it decodes. An embedded value with a marshaler and no exported field is one field. A `sync.Mutex` is still ignored.

**Tests.** `TestUnreachableStructFieldIsAnError` and `TestEmbeddedTimeIsAFieldAndEmbeddedPrivateStateIsNot`. The original script now stops at that error.
