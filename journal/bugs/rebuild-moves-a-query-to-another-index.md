# A rebuild moved a query to another index (open for a drop)

**Found by** an independent test of the clients. While `"countable": true` rebuilt two indexes, a query without `order_by` had the order of a later index, and a list became the row of a later unique one.

**Cause.** A plan takes the first finished index that serves it. An index whose tree is still being cleared is not even in the public schema.

**Fix.** Rules version 3 refuses a rebuild if a later index can be finished first, and would answer a query of the rebuilt one with another order or result type.
The check enumerates the queries that the index serves first, and uses the planner's own predicates. The script that showed the bug now gets that refusal.

| Option | Result |
|---|---|
| Always refuse | Built first. It blocked 7 changes of the example schema, and the cancellation of an accepted change. Its only remedy for those, a new index and a drop, moves the query permanently |
| Refuse unless `drop` has an entry with both names | Chosen. Only the admin knows whether an app has such a query |
| A plan stops at an unfinished index | Not built. Each client plans for itself, so the released SDKs would need other proofs |
| The public schema hides the later indexes during the rebuild | Not built. Their own queries would fail, and the Go SDK of bbfbd88 refuses a state whose public schema it derives differently |

**Cost.** A survey made each single change to the bundled schemas: toggle `countable`, `sparse` or `unique`, set `sum`, append a field, add or drop an index, make a field optional, remove an embedded value.
Of those that were accepted before, 0 of 41 of the social schema need an entry, and 7 of 121 of the community example. All 7 rebuild `posts/by_topic`, whose query without `order_by` would be sorted by likes.

**Open.** A query also moves, permanently, if its index is dropped or becomes `sparse` with its field `optional`, or if an earlier index is changed to serve it: `TestKnownIssueReplacingAnIndexMovesAQueryToAnotherOne`.
Giving a replacement the position of the dropped index would move the queries that only the replacement serves, such as those with an `offset`.

**Tests.** `TestRebuildThatChangesTheOrderOfAQueryIsRefused`, `TestRebuildNeedsAnEntryExactlyIfItChangesResults`. The schemas of `TestChangeIsRefusedExactlyIfItSuspendsAFinishedConstraint` have the entries, so that it still sees only the refusals for uniqueness.

**Later.** [A query now determines its order and result type](../query-order-and-type.md), which replaced what this report leaves open.
