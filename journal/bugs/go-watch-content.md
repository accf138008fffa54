# A Go watch that missed a change

**Found by** a reading of the code, and reproduced by an independent test of the clients: a watch of an anti-join kept showing a complete, empty
page after that had become truncated, with a matching row behind it.

**Cause.** The hash by which a watch detects a change covered keys and bodies. It lacked `IsTruncated` and `HasMore`, and a body keeps a dropped
field until that is erased.

**Fix.** It covers both flags, and the visible fields in place of the body, as in TypeScript. `Row.Decode` also no longer shows a stored field
`NAME_truncated` as the flag of the join `NAME`.

**Tests.** `TestContentChangesExactlyWithTheAnswer` and `TestStoredFieldDoesNotPassAsTheFlagOfAJoin`.
