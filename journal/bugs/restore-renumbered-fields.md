# A write after a restore stored its value in another field

**Found by** an independent test of access control and restore, and again by one of the clients.

**Symptom.** After a backup, an admin added `city` to `users`, and then `bio`. The operator restored the backup and sent the current schema file, which lists `bio` first.
A client of each SDK had stayed open and only wrote. Its update of `city` to "Bergen" got a receipt, and the document became `bio: "Bergen", city: "Oslo"`.

**Cause.** Bodies are positional, and a client encodes by its cached schema. That is safe while a number never changes its meaning, which placeholders ensure.
A restore discards the later history of the schema, so the next change assigns the same numbers again. A read proves the schema's hash, but a write named none.

**Options.**

| Option | Result |
|---|---|
| Encode after an idle client has read the schema (7c5d07f) | Kept. It misses a client that keeps writing, and a write that is already signed. |
| Expire the cached schema | Leaves a window of that length. Not built. |
| Put the schema's hash in the write | Every schema change would reject the next write of every client. Not built. |
| **Put a hash of the used fields in each operation** | Chosen. A change of other fields rejects nothing. |

**Fix.** A write of version 2 has a [layout](../../docs/spec/write.md#layouts) after each document operation. A mismatch is `invalid_document`, after which both SDKs read the schema again.
Both SDKs, the commands, `import` and `bench` send layouts. The size limit of such a write is 25,000 bytes higher, so every write that fitted before still fits.
It needs rules version 3. A new leader states that version in every payload, so the first write after an upgrade applies.

With four replica processes, the same updates are now rejected and change nothing. Repeated, they set `city`.

**Left open** for the released SDKs, which send version 1. Nothing in their writes tells a replica which schema encoded them, and refusing all of them after a restore would
stop every installed app. Rules version 4 [refuses them always](../ambiguous-writes.md).

**Tests.** `TestWriteEncodedByADiscardedSchemaIsRejected`, `TestCachedSchemaOutlastsChangesToUnusedFields`, `TestImportAcrossARestoreWritesNoOtherField`,
`TestLargestWriteFitsABlockWithTheLargestLayouts`, and `restore.test.ts`.

**Cost.** An operation has 10 more bytes with up to 8 fields, and 25 with 128. The client and every replica compute one SHA-256 for it. The effect on the write capacity is not measured.
A replica of an earlier release refuses a new client's document writes as `upgrade_required`, so the replicas must be upgraded first.
