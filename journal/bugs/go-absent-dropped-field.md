# An installed Go app that could not write after a field was dropped

**Found by** an independent test's reading of the code. A struct with a nil pointer for an optional field, or `Fields` with nil, was refused as "no
such field" once that field had been dropped, although only a value for it is invalid.

**Cause.** The encoder looked each name up among the visible fields, whatever its value.

**Fix.** An operation leaves out a dropped field whose value is absent. A value is still refused.

**Test.** `TestWriteMayLeaveADroppedFieldAbsent`.
