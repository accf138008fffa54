# Maintaining the join index

## Problem

A like changes its post's count, which is in three entries of the post and in the entries of up to 16 posts that quote it. A viral post gets 170 likes in each block of 200 ms. Maintaining the index after each write would rewrite those entries 170 times. The root must also equal that of a rebuild from the final documents, whatever the order of the writes.

## Design

A block reads only the previous snapshot. Its writes change documents in memory, with an undo log for atomicity. Then it derives counts from the net changes, then pins one path at a time, and then writes each changed entry once. Nothing reads the batch, which let storage replace its sorted write buffer by an append and one sort.

For one target, the block scans the `pin_limit` newest stored referrers plus as many as it removed, merges them with those that it added, and touches only the ones that cross the limit. Alternatives that I considered and did not build:

| Question | Chosen | Rejected, and why |
|---|---|---|
| The count of a document that appears after its likes | A hidden tree of the counts of absent documents. It had 0.01 changes for each write. | A range count on the index of likes by post. Each new post would read the largest tree, and that index could never be dropped. |
| The reverse index of `quote.owner` | A tree of its own, of the documents that pin an existing quote. It had 0.02 changes for each write. | Pinning `quote.owner` only if the quoted post pins its owner. It needs no tree, but one profile edit could rewrite 16 x 16 posts. |
| The work of a write | Count the stored referrers, which the block must read anyway. | A static bound from the schema. A like would be charged 38 units for about 7 real ones, and 134 at limit 64, so the limit would either cap throughput or bound nothing. |
| A write over the block's limit | No result; the leader proposes it again. | A stored rejection. Clients would have to sign again whenever a block is full. |

## Cost of each option

`BenchmarkExecute/mix`, Kuroshio at scale 0.002, 30 blocks of 4,000 writes after 25 of warm-up, `GOMAXPROCS=4`. Entries and page bytes came from two temporary counters in `Batch.Commit` and repeat exactly. CPU is three alternating rounds on a 32-vCPU AMD EPYC KVM guest at a load average of 24 to 84. The generator reads no feeds here, so no like comes from a page that was just read.

| Option | Entries | Page bytes copied | CPU µs for each write | Disk, MiB |
|---|---|---|---|---|
| No join index | 3.92 | 8,486 | 42.0, 39.5, 39.3 | 575 |
| Embedded values | 6.20 | 17,174 | 72.3, 65.2, 71.3 | 577 |
| + pins, limit 4 | 6.78 | 18,565 | 88.2, 79.0, 80.2 | 655 |
| + pins, limit 16 | 7.03 | 19,530 | 115.8, 89.0, 86.1 | 681 |
| + pins, limit 64 | 7.56 | 21,268 | 103.9, 100.4, 99.7 | 712 |
| Limit 16, topic index only | 6.63 | 18,573 | 88.2, 85.6, 87.9 | 647 |
| Limit 16, also in the primary index | 7.42 | 20,768 | 90.9, 97.4, 90.8 | 747 |
| Limit 16, no index of likes by post | 6.21 | 17,477 | 80.2, 80.9, 80.5 | 630 |

CPU follows the page bytes, at about 4.5 ns a byte, more closely than the entries. Embedded values are the expensive step and pins the cheap one: a post's entry is large, so its leaf page is, and each like copies three of them. Pins in the primary index cost less than their entries suggest, probably because the block then needs no second lookup to read a post's current pins.

## What the tests found, and what they missed

Random histories over a few keys compare each status with a model and each root with a naive rebuild. Their schema has cycles, a path of three steps, counts in index keys, arrays and unique indexes. To see what they can detect, I broke the code on purpose:

| Defect | Histories of 60 that fail |
|---|---|
| The scan ignores removed referrers | 60 |
| A changed count leaves its old index key | 60 |
| A pin ignores the second embedded value | 60 |
| A new document ignores an existing record | 53 |
| A path reacts to its parent's change but not its grandparent's | 20 |
| A rollback keeps a claim on a unique value | **0** |

The last needs three specific writes in one block, and now has its own test. The fifth was in my first version: a step through a primary key field can change its target while the parent's body stays the same.

One real defect got past them. When I made blocks reuse their memory, I did not reset the list of requested documents. With pins, the last phase always emptied that list. Without pins, a request survived into the next block and overwrote an unrelated document, so an existing account read as absent. The run for the row "Embedded values" above failed with `unknown_account`, and I first suspected the bulk load. Every random schema had pins. A quarter now have none, and those reproduce it.

## Figures with the page store

They are with pin limits of 16, from a 32-vCPU AMD EPYC KVM guest with 125 GiB and heavy other load.

The number of referrers does not matter. The time of a block with one write:

| Write | 1,000 referrers | 1,000,000 referrers |
|---|---|---|
| Edit the author's profile | 0.61 ms | 0.60 ms |
| Like the quoted post | 0.76 ms | 0.69 ms |
| Delete the quoted post (one sample) | 0.84 ms | 1.19 ms |

    go test ./internal/state -run none -bench HotTarget -cpu 4 -v
