# TypeScript rows are plain data

## The problem

At 57db603 a `json` field was the result of `JSON.parse`, and hidden metadata tried to write it back unchanged: three symbols, a `WeakSet`, the key `$storedJson`,
`toExactRow` and a budget for copies. Each fix had caused the next bug, and four remained, each with a test that showed it:

| Bug | Cause |
|---|---|
| A number that left its row and its container was written rounded, and assigning the double that it was read as did nothing | [A double has no identity](bugs/typescript-write-back-lacks-identity.md) |
| A deep copy of a row inside a `json` value stored `$storedJson`, with the texts of fields that the app had removed | [Metadata inside the row](bugs/typescript-stored-its-row-metadata.md) |
| `unchanged` omitted a field that the writer's replica did not know yet | [Undeclared keys were ignored](bugs/typescript-unchanged-omitted-a-new-field.md) |
| Any account could make a page block its readers for seconds | Every value was parsed before the age check |

## The form of a `json` field

A row now has the stored text. The question was what a program for 57db603 does with it.

| Option | Result |
|---|---|
| A bare string | A program that wrote the string `"123"` stored `"123"`, and would now store the number, without an error. A field that is dropped and declared again as the other of `string` and `json` would take old rows too. |
| A class, or an object with a symbol | `structuredClone`, a worker and JSON lose the class and the symbol |
| Bytes | They survive `structuredClone`, and not JSON |
| `{ text }` or `{ json }` | Programs do store `{ text: "123" }` |
| `{ $json: text }`, and other inputs are formatted as before | Programs that only write keep working. But `{ theme: row.settings.theme ?? "light" }` now reads `undefined`, and would overwrite the stored theme without an error. |
| **`{ $json: text }`, and every other input is an error** | Chosen. The only old input that changes its meaning is an object whose one key is `$json`. |

The error names `formatJson`, so the likely next mistake is `formatJson({ ...row.settings, theme })`, which would store the wrapper. `formatJson` therefore refuses the key `$json` at any
depth. Embedding such an object as raw text, as Go does with a nested `json.RawMessage`, was rejected: a stored key `$json` would then change in `formatJson(parseJson(field))`.

`parseJson` keeps each number's value, not its spelling. Returning a `JsonNumber` for `1.0` would keep that too, but other languages write every whole float so, and
arithmetic on ordinary data would need conversions. A field that the app does not format keeps its bytes anyway. A repeated key is an error, because an object cannot hold both values.

One parser now serves files, templates and fields. It has no fast path through `JSON.parse`, which an app that does not mind rounding can call itself.

## A compile error for `row.settings.theme`

`Row` has `unknown` values, but typed programs pass their own type to `build`, which nothing checks. Only the builder knows which objects are joins, so its type now records their names,
and `build` types any other object as `JsonText`.

| Attempt | Result |
|---|---|
| A type parameter on `QueryBuilder` | The compiler refused it as covariant. An invariant one would fail `builder = builder.join(...)` in every program. |
| **An optional property in an intersection, and an overload of `build`** | All builders stay assignable to each other. A generic type argument selects the unchecked overload. |

It does not see a `json` field that is declared as a string, a number or `string[]`, nor `Query.fromTemplate`, nor a builder that is declared as `QueryBuilder`. It also reports a type with an optional
join that this query lacks. All of those programs still cannot write a wrong value.

## Joins with the name of a field

| Option | Result |
|---|---|
| All joins under `$joins` | Every program changes how it reads |
| Refuse the query | An admin's new field stops installed apps |
| **The field moves to `$fields`** | Chosen. Other rows are as before, and the key is data, so every copy keeps it. |

No field can store `null`, so `null` marks an absent one. A write that 57db603 refused now succeeds and keeps the field, once the app has removed the join like any other.
At first the key could stay, which [lost edits](hidden-fields.md#a-value-under-the-joins-key).

The names in `$fields` are checked as all others are. So a row of a newer schema makes the writer read the schema, and is refused if that still lacks the field. A row of an older schema is refused if it has a value
for a dropped field. A join whose name became a field after the read is not in `$fields`, but a program that leaves it in the row was refused on every earlier write.

## Numbers

Node 20, 4 pinned vCPUs of a shared machine at a load average of 10 to 22, old and new alternately. A page of 200 values of 64 KB from one local replica, in milliseconds, three runs each:

| Values | Query before | Query after | `parseJson` of one value, after |
|---|---|---|---|
| Arrays nested 100 deep | 1,263, 1,340, 1,255 | 197, 205, 172 | 4.4 to 5.1 |
| Arrays nested 9,000 deep around `1e400` | 2,504, 2,577, 2,063 | 173, 263, 176 | 4.5 to 4.7 |
| `1E-320` | 1,355, 1,162, 1,224 | 137, 156, 167 | 3.8 to 4.0 |
| Small records | 478, 453, 539 | 154, 160, 260 | 2.6 to 3.5 |
| One string | 226, 210, 183 | 277, 172, 176 | 0.3 |

A query's time no longer depends on the content. Verification needs no validation of the text, because the replicas did that before they certified it. An app that parses all 200 ordinary
values pays more than before, about 0.7 s in all instead of 0.5 s, but after the age check.

The warm feed has no `json` field: the median of 7 processes was 6.4 ms before (5.0 to 7.8) and 5.9 ms after (4.6 to 6.5), which is within the noise. The minified bundle of both entry points went from
218.5 to 214.6 KB, and from 80.1 to 78.6 KB with gzip.

## Tests

rows.test.ts runs against a replica. Its property test draws 12 schemas with their values and joins, copies each row by a spread, `structuredClone`, a worker and JSON, and writes it back
under `unchanged`. Each of the four bugs has a test of the right behaviour there. They replace write_back.test.ts, which tested the metadata.

One earlier reproduction, of [a field named `liked`](bugs/typescript-field-names.md), writes a bare `true` to a `json` field in its set-up, which is now an error.
Its port is "a stored field does not pass as a like of a feed" in cluster.test.ts.
