# Keeping data unchanged through rewrites and imports

Three reports had one cause: a value passed through a decoder and an encoder that were not inverses. A seeded test now writes random documents in
wire form, and compares the stored bytes after an export and each import, and after a read and a rewrite. On `cc41a0b` it also found a case that no
report had: a `json` text with whitespace shrank below its `min_bytes`.

## JSON texts that a line cannot hold

A replica accepts any valid JSON text, with line breaks too.

| Option | Outcome |
|---|---|
| Reject whitespace and half surrogate pairs from a height on | Stored documents would still not survive, and a running app would start to fail. |
| Remove whitespace in the export, as before | The bytes change, and with them the root and every `IfUnchanged` hash. |
| Export such a text as a string under the key `NAME:text` (chosen) | Exact. Neither SDK produces whitespace from ordinary values, so ordinary exports look as before. |

## TypeScript rows

| Option | Outcome |
|---|---|
| A `WeakMap` from each decoded object to its text | It cannot hold `1.0` or `"caf\u00e9"`, which decode to primitives. |
| A wrapper class for each number | Every program that reads a `json` field would break. |
| `bigint` for large integers, and the stored text under a symbol key of the row (chosen) | `{ ...row }` copies it. The key is added only if `JSON.stringify` would not reproduce the text, so most rows stay plain. |

## Partial updates

A read and a conditional put in the SDK would have needed no new operation, but it costs a round trip, and it retries under contention. So replicas merge
the fields. The body cannot tell a field that the writer lacks from one that it removes, because both are absent, so the operation has a bitmap of removed
fields. An update of 30 bytes can copy 128 KiB, which is why it is charged for the stored body.

## Importing a tombstone

A tombstone holds only the hash of a key, so nothing finds its document without a scan. No option was timed.

| Option | Outcome |
|---|---|
| The import command scans the collection | An interrupt, or any other writer of `import`, leaves a taken-down post served. |
| A sweep over many blocks, like a backfill | The post is served until the sweep ends, and `check` fails meanwhile. |
| Accept a tombstone only while its collection is empty | It refuses a merge into any cluster that has one post. |
| Search up to 16,384 documents in the block, and refuse beyond that (chosen) | An export lists its tombstones first, so it always imports into a new cluster. A larger collection needs `delete --takedown`, which names the key. |

A match is an error and not a deletion, so that both imports agree and neither destroys a document.
