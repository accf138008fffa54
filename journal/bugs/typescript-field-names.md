# TypeScript: stored fields passed as a join or as its flag

**Found by** an independent test of the TypeScript SDK. After an admin added the field `liked` to `posts`, `readFeed` returned a post as deleted, threw a
`TypeError`, or returned the field's JSON object in place of the post. The same test suspected the second case: a stored field `NAME_truncated` looked like the
flag of the join `NAME`.

**Cause.** `convertEntry` told a like from a post by `"liked" in row`. `decodeInto` set the flag only if it was true, and so left a field of that name.

**Fix.** The query chooses the conversion. A join with `exclude`, the only kind that can be truncated, hides the field `NAME_truncated`, as every join hides
the field `NAME`. Refusing such a query was the alternative, but an admin's new field would then stop installed apps.

**Test.** "a stored field does not pass as a like of a feed, or as the flag of a join" in cluster.test.ts.
