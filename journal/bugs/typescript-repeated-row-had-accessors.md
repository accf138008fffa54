# TypeScript: a write through MobX removed the `json` fields of a repeated document

**Found by** an independent test of the exact write-back. An answer had one document twice, and a put of `observable(laterRow)` removed its `json` arrays and objects.

**Cause.** A later row [parsed those fields in a getter](typescript-watch-stored-json.md). MobX turns a getter into a computed property, which is not enumerable.

| Option | Result |
|---|---|
| Parse for every row, as bbfbd88 did | One document of 64 KB costs up to 17 ms for each row, and a query may have tens of thousands of rows. Any account chooses that document. |
| Always share the value | An edit of one row shows in the others. If it is frozen, an edit in place, which bbfbd88 allowed, throws. |
| A `Proxy` that parses on demand | `structuredClone` refuses a proxy. |
| **Parse for every row up to 8 MiB in an answer, then share one frozen value** | Chosen. A default page of 100 rows stays below the limit with a value of the default `max_bytes`. |

**Tests.** "no row of a document has an accessor…" in write_back.test.ts, and "an answer copies at most 8 MiB…" in cluster.test.ts, which replaces the check that a document is parsed once.
On four replicas, a repeated row was written back, with and without an edit, through MobX 7, Immer 11, Vue 3.5, lodash's `cloneDeep`, `structuredClone`, JSON and a spread. MobX lost the field before the change, and none does now.

**Cost.** 1,000 rows that are joined to one hostile value of 64 KB take 0.4 to 2.1 s, not 0.05 to 0.4 s (five kinds of value, three runs each, Node 20, two cores shared with the replicas).
Beyond the limit, an edit in place throws a `TypeError`. Outside strict mode, JavaScript ignores such an assignment.
