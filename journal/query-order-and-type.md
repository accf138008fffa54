# A query alone determines its order and its result type

## Problem

A plan took the first finished index that had a node's rows. That index's remaining columns then set the order, and its `unique` set the
type. So a schema change gave installed apps other answers, all verified and without an error. Four known issues had that cause, each with a test that showed it:

| Change | Effect |
|---|---|
| An index is dropped or becomes `sparse`, or an earlier one starts to fit | The query moves to another index, with another order |
| An index gains or loses `unique` | A row becomes a list, or the reverse |
| A change of the sort columns under an old SDK's cursor | A page skips or repeats rows |
| None; the position is a number below -2^48 | The UTF-8 test against the previous row refused a valid cursor |

Two patches had treated symptoms: a refusal of rebuilds that enumerated all queries of an index, and that UTF-8 test. Neither covered a drop.

## Decision

- An index serves a node only if the primary key breaks the ties of `order_by`. All such indexes give one order, so the choice among them is free.
- A node is single by its primary key or by `"one": true`, which needs a checked unique index. `"one": false` asks for a list. A lookup by a unique index without `one` is an error,
  because either default would silently change the type for some app that upgrades its SDK.
- The arguments start with query version 2. A replica refuses version 1 as `upgrade_required` exactly if the old planner's choice or the cursor is ambiguous.

## Options

| Question | Option | Result |
|---|---|---|
| Which columns may follow the order? | Only key fields in key order | Too strict: it refuses `[topic, id, x]`, whose `x` orders nothing, even with an equality on `id` |
| | Any, once the key is complete | Wrong with `in` on a key field, which a merge compares after all columns |
| | Any once the key is complete, except with such an `in` | Chosen |
| How does a replica know the client's planner? | It does not, and plans by the new rule | With `[topic, rank]` before `[topic]`, the two planners take different indexes for the same bytes. An old SDK would report an invalid proof, as if the replica lied |
| | Both planners stop at the first index with the rows | No marker is needed, but replacing `[topic]` by a later copy would break a query that the copy serves |
| | A version in the template | Users write templates, and may already have `"version": 1` |
| | The version byte of the arguments | Chosen. It adds no byte, and one cached plan serves both versions. An earlier replica refuses it, so replicas upgrade first |
| May a named index set the order? | No | The guarantee would have no exception, but the docs of 57db603 told apps to name an index to keep their order |
| | Yes, and refuse a change of its `fields` | A drop and an addition do the same, so it would be one more partial check |
| | Yes | Chosen. Such a query follows its index's declaration, and its cursors name their columns, so they are refused after a change |
| Which unique index makes an omitted `one` an error? | Any that has the rows | It would break "add a second, unique index", which 57db603 documents as the way to keep a list |
| | The one that serves the node | Chosen. Those are all the nodes that gave a row before |

Counts, sums and exclusions show neither an order nor a type, so their plans are unchanged. Sparse and nullable columns needed nothing new:
an index that omits a matching document never had the node's rows. There are no descending columns, only a reversed scan.

A wrong guess was that only queries without `order_by` would be affected. `{"collection": "likes", "offset": 2}` took the first countable index, and so was sorted by post.

## Evidence

- `TestIndexesDoNotChangeAnAnswer` draws 25 data sets, each with 6 schemas that differ only in their indexes, and 100 queries. All schemas that accept a query, or its next page, must give the same JSON.
  It fails without the rule of the key order, without its exception for `in`, and with the old rule for `unique`. It passes if `one` ignores `unique`, because every schema
  then drops the same rows; `TestQueryDeterminesItsOrderAndResultType` has that case.
- The Go SDK, the TypeScript SDK and the command of each of cc41a0b, bbfbd88 and 57db603 paged the topic, author and liked feeds of a new cluster of four replicas, 7 rows at a time.
  All nine got the same 60, 20 and 30 ids as the new command. Their other queries:

| Query | cc41a0b | bbfbd88 | 57db603 |
|---|---|---|---|
| `order_by` over numbers near -2^62 | All pages | All pages | All pages |
| The order of a named index | Upgrade at page 2 | All pages | All pages |
| `order_by` a nullable column | Upgrade at page 2 | Upgrade at page 2 | All pages |
| An implicit order; a lookup by a unique index | Upgrade | Upgrade | Upgrade |

- Feeds have the same plans. The proofs in their vectors did not change by a byte, and the new rules run only when a plan is made.
  `BenchmarkFeed/bundled` at `-scale 0.02` has a mean proof of 3,537 bytes before and after. Its times in µs, from five alternating runs on one core of a busy machine, differ by less than their spread:

| | Prove | Verify |
|---|---|---|
| 57db603 | 48.2, 45.8, 49.5, 46.1, 46.9 | 128, 122, 121, 122, 123 |
| This change | 55.1, 51.0, 50.1, 45.8, 46.2 | 131, 128, 126, 121, 126 |

The script that showed a cursor being read under another index now stops at the refusal of its query, which does not mention a cursor. `TestCursorOfADroppedIndexIsNotReadInAnotherOrder` is its port.

## What remains

- Old SDKs plan for themselves, so a dishonest replica can still prove their ambiguous query.
- The SDKs before 57db603 do not mark a nullable column, and cc41a0b names no column. A replica refuses such a cursor while its page needs the mark. If a schema change then gives the page
  the default layout, the cursor's bytes can equal a valid position, which nothing can tell from a feed's cursor. The app could not page that query before the change, so this needs a cursor that it kept across the change.
- Rules version 3 replays its logs with the refusal of rebuilds, so the two files `rebuild_version3.go` stay. The current rules accept every such rebuild.
