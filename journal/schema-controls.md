# Immutable fields, counters, periods and filtered id lists

## Problem

An author could rewrite a liked post, and choose the day under which it ranks. A compare-and-set counter with 20 writers applied 49 of 980 writes, and a ranked list of ids could not leave out blocked authors
([app-screens.md](app-screens.md)). The options below were compared by reasoning.

| Question | Chosen | Why not the other |
|---|---|---|
| An excluded row of an id list: dropped, or null | Null | An app matches rows to its scores by index, and already handles the null of a deleted post |
| `immutable` as a field option, or as a write rule | A rule | It is a condition on writes and no invariant, as the other rules are, and those are already absent from the public schema |
| Whether an import obeys it | No | An offline import lets a later line replace an earlier one, and an admin needs one way to correct a document |
| An increment as a flag of `update`, or as its own kind | Its own kind | In one operation, an int would mean a value or an addend by a second bitmap. A write can have both operations |
| A sum beyond `min` or `max`: `invalid_document`, or its own status | `out_of_range` | An app must tell "sold out" from a bug, and the SDKs read the schema again after `invalid_document` |
| Increments in the session's order | Only against other kinds | Each would supersede the unacknowledged ones before it, so concurrent increments of one backend would fail again. They have a second target, which only the other kinds follow |
| The day as a derived index column, or as a stored field | An optional field that each write overwrites | A column would need the public schema, both planners and the cursors to know it. Installed SDKs can read, query and omit a field |
| A backfill of that field | None | It would change documents without a writer, and could violate a unique index on the owner and the day. An empty `update` sets it |

An independent review ran 11,400 increments, through sessions and outboxes, on four replicas with 30 kills and pauses. The totals were exact. It found that [a unique index could hide later duplicates](bugs/unique-check-ignored-a-missing-period.md) of a period field.

With `increment`, 20 writers of one session applied 100 of 100 writes in `TestConcurrentIncrementsOfOneSessionAllApply`.
