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

## An independent test

The TypeScript SDKs of all three releases ran 904 random queries, with all their pages, on 20 collections with 6 random indexes each. Each answer that they got equalled that of the new SDK, and none was an invalid proof.
On a killed and upgraded cluster of 57db603, they paged feeds, and the later two also watched them and got deltas. The test found these:

| Find | Change |
|---|---|
| bbfbd88 got the ranks 89, 90, 91, and the same again as page 2, after the index had become `sparse`. The presence byte had shifted the number | This had been taken for undetectable. But a sparse index serves a query only if its one optional column is the first and has a range, so the earlier position is 0x01 and a current one. Version 1 is refused if both readings are valid. A feed has no range, so it was never affected |
| Against an earlier replica, a new SDK reported an invalid request, with "malformed input at byte 1" or "unknown key" | A `bad_request` for a query that is valid under the proven schema is now `upgrade_required`, which needs no match of those texts. A replica gives that code for a later version itself |
| The upgrade step for a lookup by a unique index, op `in`, is invalid in a join, whose operand would have to be an array | A range from the parent's field to itself works in all four SDKs |
| Behind nginx with a limit of 4 KB, Go read 1,000 rows once, and each later read failed with status 413 for its fingerprints | It repeats the read without them, as TypeScript did |

## What remains

- Old SDKs plan for themselves, so a dishonest replica can still prove their ambiguous query.
- The SDK of cc41a0b names no column. A replica refuses its cursor while the page needs the names. If a schema change then removes or reorders those columns, the cursor's bytes can equal
  a valid position: with the key `[a, b]`, those of `(b, a)` read as `(a, b)`. That needs a cursor that the app kept across a change of its order. A feed's columns cannot change so.
- Rules version 3 replays its logs with the refusal of rebuilds, so the two files `rebuild_version3.go` stay. The current rules accept every such rebuild.
