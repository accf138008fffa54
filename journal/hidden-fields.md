# Fields that a join hides, in Go and in the commands

## The problem

`Row.Decode` and `proofjoin query` put fields and joins in one object. A join `quote` replaced the field `quote`. Writing the row back was a type error if the join had a row. If it had none, the
`null` removed the field. A count was stored in an `int` field, any result in a `json` field, and a field `NAME_truncated` was removed or set. Only TypeScript had a guard.

## Options

| Option | Result |
|---|---|
| All joins under `$joins` | Every script changes how it reads |
| The field keeps its key, and only the colliding join moves | Any write-back is safe, but a reader of the join silently gets the field. An admin's new field would do that to installed apps |
| Refuse the query | An admin's new field stops installed apps |
| A map type with hidden state | It does not survive JSON, which is the commands' only form |
| **The field moves to `$fields`** | Chosen, as in [TypeScript](plain-rows.md#joins-with-the-name-of-a-field) |

`null` marks an absent field. `Field.CheckValue` refuses `null` as a whole `json` value, and no other type has it, so no second key is needed. Whether a row has `$fields` depends only on the query and
the schema, never on the data, so an app sees it on its first row.

One function, `structs.MergeHiddenFields`, serves the operations, `IfUnchanged` and `jsonl.DecodeFields`, which the commands and `import` share.
Structs, `Row.Fields` and `export` never had the problem.

## A value under the join's key

The first writers ignored a value there if a join can have it, and refused any other. An independent test showed the lost edit: `row.quote = null` or `row.likes = 5` got a receipt and changed nothing.

| Option | Result |
|---|---|
| Record the join's result in the row, and apply a value that differs | An edit that equals the result is still lost, such as `null` where the join has no row |
| Ignore only what the field's type cannot hold | Whether a write succeeds depends on the data, so an app passes its tests and fails at the first absent row |
| **Refuse the key, whatever its value** | Chosen. It deletes both lists of what a join can have |

An app must remove every other join before a write anyway. So an admin's new field still stops no installed app: that app already removes the key.

## A copy without `$fields`

An app that drops `$fields` and keeps the join's `null` removes the field. [Four candidates](prototypes/absent-join.patch) changed only a row whose join is absent and hides a present field.
Each ran in Go and in TypeScript against a replica, with programs that follow the manual of 39b53940 and programs that lose the field.

| The join's key | Test for `null` | Deliberate `quote: null` | `update` without `$fields` | `put` without `$fields` | `put` without either key |
|---|---|---|---|---|---|
| `null`, as now | Right | Removes | **Lost** | **Lost** | **Lost** |
| Omitted | Right in Go; **throws** in TypeScript | Removes | Kept | **Lost** | **Lost** |
| `false` | **Panics** in Go; **takes it for a row** in TypeScript | Removes | Refused | Refused | **Lost** |
| A nil map, in Go only | **Takes it for a row** | Removes | Refused | Refused | **Lost** |
| `null`, and the client then refuses that field's `null` outside `$fields` | Right | **Refused** | Refused | Refused | **Lost** |

None was kept. Each breaks a program that follows the manual, and only at its first dangling reference, so after its tests have passed. Go's comparison with nil survives the omitted key, but the same map
is the JSON of `Result` and of `query`, for which the specification promises `null`. And none stops the last column, which is what an app does that removes the joins and copies a fixed list of names.
The only complete fix makes such a query an error, so that an admin's new field stops installed apps. `TestKnownIssueRowCopiedWithoutItsHiddenFieldsRemovesThem` shows the loss.

## What remains

- An app that drops `$fields` and keeps the join's `null` still removes the field. That write equals a deliberate removal, so no writer can refuse it. The script that found the bug does so: it copies
  a fixed list of field names, and still lost the field with `$fields` alone. So `proofjoin query` refuses such a query unless it has `--hide-fields`. A script's author can add a flag after a clear error.
  The SDKs do not refuse it, because an admin's new field would stop installed apps, which know no such field and so cannot copy it by name.
- The commands compact a `json` value, so a row that passes through them keeps its tokens and loses its whitespace. `export` has the key `NAME:text` for that. In `query`, it would break the scripts that read `NAME`.

## Tests

`TestWritingARowBackChangesOnlyTheEditedField` draws 18 collections, whose fields and joins take their names from one list, with each field type and five kinds of join. It writes each row back by one of six methods:
a map with `Put` and `IfUnchanged`, a map with `Update`, a struct, and the commands `put`, `update` and `import`. A writer that was changed to take a join's `null` failed it for 7 of the collections.
`hidden_fields.json` has 8 vectors that Go generates and TypeScript checks. The SDKs, written apart, agreed on the first run.
