# A follower of the change stream kept a dropped field's values

**Symptom.** An admin dropped `users.phone` and declared it again. A follower got three `schema` changes without content, the current schema had the field, and so its copy kept the erased values.

**Cause.** `erase_fields` makes no put, and no record named the field.

| Option | Verdict |
|---|---|
| A put for each rewritten document | Not built. The stream would grow by the collection, and the field is hidden before the scan reaches them |
| A new kind of record | Not built. Released readers stop at an unknown kind |
| A `schema` record whose key names the field | My first plan. The documented TypeScript loop is `if (key) update(key.id, document)`, so installed followers would take it for a document |
| **The names as the key fields of a `schema` record without a key** | Chosen. Released readers parse those fields and never use them |

There is one such record for each collection, so it has at most 128 names, about 17 KB.

**Limit.** Followers on released SDKs, and drops before rules version 4, still get no names.

**Tests.** `TestChangeStreamNames...` in `internal/state`, `TestChangesNameADroppedField`, and the vector `changes.json`.
