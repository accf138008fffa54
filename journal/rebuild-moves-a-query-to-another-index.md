# A rebuild moves a query to another index (open)

**Found by** an independent test of the clients. While `"countable": true` rebuilt two indexes, a query without `order_by` had the order of a later index, and a list became the row of a later unique one.

**Cause.** A plan takes the first finished index that serves it. An index whose tree is still being cleared is not even in the public schema.

| Option | Why it was not built |
|---|---|
| A plan stops at an unfinished index | Each client plans for itself, so the released SDKs would need other proofs. It also misses an index that is being cleared |
| The public schema hides the later indexes during the rebuild | Their own queries would fail for that time |
| Refuse a rebuild if a later index has the same leading fields | That also refuses it if every query has an `order_by`. The admin would then add a new index and drop the old one, which moves the query permanently, because a new index comes last |

The last option could work if a new index could take the position of the one that it replaces. A query that names its `index` is not affected.

**Test.** `TestKnownIssueRebuildMovesAQueryToAnotherIndex`.
