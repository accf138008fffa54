# A cursor that was read under another index

**Found by** two independent tests of the clients. After an admin replaced the index `[topic]` by `[topic, created_at]`, a cursor gave a verified
last page that omitted 4 of 6 rows, or repeated all 6. The same happened after an index became `sparse`, or a sort column `optional`. Both SDKs.

**Cause.** A position is the raw end of an index key. A cursor named its columns only if there were two or more implicit ones, a cursor without
names was accepted under any index, and nothing said which columns have a presence byte. So 8 bytes of an id were read as a timestamp.

**Fix.** A cursor without marks now has one meaning for its query: no nullable column, and the rest of the primary key after the order. Every
other layout is stated, by the names (flag 4) and a byte for each column's nullability (flag 8). A client refuses a cursor whose layout is not
that of the page. The cursors of feeds, and those of `NewCursor`, are unchanged.

**Rejected.** A hash of the layout in every cursor: no released SDK could read any new cursor, and `NewCursor` has no schema.

**Released SDKs** send cursors without these marks also when no schema has changed, so a replica that refused them all would end paging in
installed apps. It refuses the one case that it can recognize, a string key where an added int or timestamp column is expected, because the
component of a number is not UTF-8. It cannot recognize the others: the first release's cursor of `[topic, score]` and a valid one of
`[topic, due]` are the same bytes, with no height, and the state keeps no trace of a dropped index.
`TestKnownIssueReplicaServesAnOldSDKsCursorUnderAnotherIndex` shows that.

A later lead suspected that check on large negative numbers. It gives no wrong answer, but a false refusal: the component of a number below -2^48, such as -2^62,
can be UTF-8, and the same bytes can be the string keys of another index. Serving them would bring the wrong pages back, so it stays.
`TestKnownIssueReplicaRefusesAnOldSDKsCursorAtALargeNegativeNumber` shows it.

**Cost.** Released SDKs refuse a new cursor with flag 8. The new SDKs refuse a saved cursor that lacks a flag which it needs. Both are invalid
requests, after which the app starts at the first page.

**Tests.** `TestCursorOfAnotherLayoutIsRefused`, `TestReplicaServesACursorWithoutALayoutUnlessANumberIsText`, and the vectors of `cursors.json` in both SDKs.

**Later.** [A query now determines its order and result type](../query-order-and-type.md), which replaced what this report leaves open.
