# TypeScript: a write read its operations after it had returned

**Found by** an independent test of the TypeScript SDK. An app passed a buffer to `session.write` without awaiting it, and then cleared the buffer.
It got receipts for 95 posts, and 5 were stored.

**Cause.** `SessionWriter.sign` kept the caller's objects until the session's earlier writes were signed and the schema was read.

**Fix.** `sign` copies the key and the operations before its first `await`. The schema is unknown then, so `copyValue` keeps what any field type needs:
a primitive, a copy of a `Date` or of a list of strings, and otherwise the value's JSON text. An error of that encoding is kept until a use of the field,
because a `delete` ignores all but its key. `structuredClone` was not an option: it drops a row's stored texts and ignores `toJSON`.

The same mistake was in `generateKey` (the seed), `readChanges` and `followChanges` (the collections), `watchFeed` (the query, read at the first `next`),
`QueryBuilder.where` (lists and dates), the options of a client and of the calls that make several requests, and the endpoints of `cluster.json`.

**Tests.** "a write and a change stream use their arguments as they were at the call" in cluster.test.ts, and "a builder and a key keep the values that their
arguments had" in client.test.ts.

**Cost.** One shallow copy of each operation.
