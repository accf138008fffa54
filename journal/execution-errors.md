# Every error of execution and commit

An error of `Machine.Prepare` or `Machine.Commit` restarts the replica, which then executes the same block. If a write or a schema can cause it, the cluster halts
for good. This lists each source, from reading every `recordError` and returned error in `internal/state`, `store.Batch` and the replica's `finishBlock`. The arguments are by
reading. The random histories of `internal/state` fail on any of these errors, but reach no size limit, which is where all four halts were.

## Reachable, and fixed

| Error | Input | Entry |
|---|---|---|
| A key above 1,024 bytes in `$counts` | A long reference | [long-reference-halt.md](bugs/long-reference-halt.md) |
| `FinishScan`: the public schema is too large | A schema near 256 KiB | [large-schema-halt.md](bugs/large-schema-halt.md) |
| `restartBackfills`: the schema or its state is too large | Such a schema of the first version, with an unfinished backfill | Same |
| A part above 1 MiB in `$membership` | Many or long membership changes | [membership-document-halt.md](bugs/membership-document-halt.md) |

Memory is no error value, but ends the same way: see [unbounded-deletion.md](bugs/unbounded-deletion.md).

## Execution

| Error | Why input cannot reach it |
|---|---|
| A read of the store fails | Only the disk or a damaged file causes that. A lookup or a scan accepts a key of any length. |
| `errWorkLimit` | It never leaves the block: the group is split, deferred or rejected, or the step shrinks. The last group and rules version 1 have no limit. |
| A stored document does not split | Each body passed `Split` and `CheckValues`, or was encoded from values that did. A change keeps every field's position and type, and only relaxes limits. |
| A reverse tree has an entry for an absent document | A reverse key changes in the same group as its document. Unfinished pins use their own tree, which is cleared first and holds only scanned documents. |
| A stored result, a leaf of the change stream, or the state of an owner scan does not parse | Only the matching encoder writes them. An operation index is below 1,000, and a result's expiry is not before its block. |
| The job kind is unknown | Steps iterate over the known kinds. |
| `check_unique` does not find its index | A task is planned only for a declared index, is dropped with it, and starts only once that index is active. |
| `RecordViolation` does not compile | It shortens the declared schema and reveals nothing in the public one. Admission bounds every active schema. |
| `FinishBackfill` does not compile | It replaces `running` by `done`. |

## Commit

| Error | Why input cannot reach it |
|---|---|
| A key is empty or above 1,024 bytes | Compiling a schema bounds primary, index and reverse keys, also after a relaxed limit. A copy needs a shorter key. The other trees have fixed keys, or hold an owner of at most 128 bytes or a tree name. |
| A key is a prefix of another | No key component is a prefix of another, and a tree has one list of columns: it is cleared before it gets another. |
| A value has over 32 parts | Compiling a schema bounds the parts. |
| A part is above 1 MiB | A body has at most 128 KiB, and the public schema 256 KiB. The state of a change has at most 512 KiB at admission, and then gains at most 16 violations (47 KB) and 2,048 tasks for reverse trees (380 KB). A leaf of the stream ends at the record that reaches 3,584 bytes, and a job holds one key and 128 names. |
| A tree name is above 255 bytes | It has a prefix and at most two names of 64 bytes. |
| A tree has another kind | An index whose kind changes is cleared, with its old kind, before it is active again. A dropped collection's name is never used again. |
| The store has made 2^32 commits, or the batch is not on the latest snapshot | The first ends with the restart that it causes. The machine is the only writer. |

## After the commit

| Error | Why input cannot reach it |
|---|---|
| The membership document does not decode or apply, or gives no signer set | `AppendChange` encoded it after applying it, and checked the key and the number of voters. |
| The list of peers is refused | An index is at most 4,096 and the number of changes, far below 65,536, unless the genesis has that many non-voters. Keys have a fixed length. |
| The progress of a scan cannot be read, or `members.json` saved | Only the disk causes that. |
| The block has an unknown rules version | Only a newer or a faulty leader proposes it; see [unknown-rules-version.md](bugs/unknown-rules-version.md). |

## Panics

The lookups that assume a collection, an embedded value or a running task rely on the planner, which keeps a task only while the declared schema has its subject, and
writes the job's leaf with each new scan. The entry that holds a document's pins exists because that index omits no document and is complete before the pins are
built. Malformed keys and bodies are read before their validation only by `ReadValue`, which `FuzzDocumentOperation` and `TestOwnerOfAMalformedDocumentIsNotRead` cover.

## Work that is not counted

A schema change, a membership change and the search for an imported tombstone need an admin; the search is bounded for each group. The scan of a target's referrers reads at most
256 keys for each changed entry.
