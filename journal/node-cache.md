# The node store's cache under overload

## Problem

One replica with 40 million documents and 2,400 MiB, offered 20,000 writes/s and 2,500 feeds/s, took 7,200 to 8,200 writes/s at 6 to 9 disk reads each.
At a low rate a write needs 2.3. The guess was that the leaves of the blocks in progress were evicted before their use, or read several times.

## Method

A temporary patch printed, every 2 s, the loads and their waits by purpose, the loads that were not cached, sliced commits, and the bytes by use.
The replica had 7 vCPUs and the generator 3, of a 32-vCPU Xeon guest with a load average of 20 to 110. **Other replicas shared the disk**, which gave about 80,000 reads/s
in total, at 1 to 5 ms each. Runs took 20 to 35 s and continued on the same data. So counts are reliable, rates vary twofold, and no run reached the steady state of cleaning.

## What the trace showed

| MiB, of a cache of 1,804 | Before | With the reserve below |
|---|--:|--:|
| Index with deltas | 630 to 645 | 590 to 635 |
| Reserve | 630 to 715 | 175 to 290 |
| of which retired blocks use | 120 to 420 | 50 to 275 |
| **Cached leaves** | **350 to 420** | **775 to 905** |
| Loads a second for 2,500 feeds/s | 21,000 to 25,000 | 12,000 to 21,000 |
| Reads a write, feeds included | 7.0 to 9.1 | 3.2 to 3.9 |

The guess was mostly wrong. No commit was sliced, no prefetch was refused, and nearly every load was cached. The replica retained 1 to 8 snapshots, and a checkpoint
took 0.7 s. The cause was the **reserve**, which stayed at its bound of 40%, for two reasons:

- It followed the peak of all retired blocks, evicted leaves included. A larger reserve evicts leaves, which raises that peak.
- A checkpoint pinned its snapshot, so an eviction freed nothing while one ran. Its whole need had to be reserved in advance, and was remembered for minutes.

## The reserve

A checkpoint now holds only what it reads: the index, and the unsaved leaves. An evicted leaf does not wait for it, unless a commit has changed that leaf within the
retained snapshots, because an unsaved earlier version may then share its fragments. So evictions make room during a checkpoint, and the reserve is the sum of what
that holds now and of the *turnover*: the retired blocks less the amount by which the latest trees have shrunk, whose peak halves in 5 s. The two changes were measured only together.

| Rejected | Why |
|---|---|
| Freeing evicted leaves by reader epochs | Values are valid until their snapshot expires, and the commit stage reads without a pin, so every caller would need an audit. Under overload the oldest readers are the executions, which an epoch waits for too. Not built |
| Freeing the fragments that commits retire, during a checkpoint | It needs a list of the unsaved leaves, to which the cleaner adds while the checkpoint runs. Not built |
| Letting the evictor free expired snapshots between commits | In one run of `old-deletions`, as many loads stayed uncached. Pins, not the time of the call, delay the memory |

## Feeds first at the disk

A feed waited 4.6 to 9.8 ms for each round of reads, behind up to 350 reads of other pools. The server runs about 50 feeds at once with this memory, so
it fell behind from about 8 ms. `ReadScheduler` lowers the limit of the other reads from 256 by 32 for each query at the disk, down to 64.
A fixed low limit was rejected on paper: a read keeps its slot until its goroutine runs again, which takes milliseconds on busy processors.

| One run each | A feed's round, ms | Read p50, ms | Read p99, ms | Writes/s | The disk's latency, ms |
|---|--:|--:|--:|--:|--:|
| Separate pools | 3.8 to 17.7 | 46 | 3,605 | 8,194 | 2.2 to 4.8 |
| With the scheduler | 1.8 to 2.6 | 19 | 363 | 11,947 | 1.1 to 1.3 |

The first run met more foreign writes at the disk, so this overstates the gain. In the later runs a feed's round took 1.1 to 3.2 ms.

## No execution in advance

A replica that was behind executed up to four later blocks in advance, only to load their leaves; see [block-pipeline.md](block-pipeline.md#several-prefetches-at-once).
The execution stage also loaded the leaves that the commit would change. It was always busy, and the commit stage a fifth of the time.
Now each commit loads its own leaves, before it takes the writer's mutex and beside the next execution. So a leaf is loaded at most one block before its use, and the distance needs no limit.

| Runs in the order 2, 1, 1, 2, 3, 1, 3 | Writes/s | Reads a write | Read p99, ms |
|---|---|---|---|
| 1. In advance | 9,012; 15,531; 7,545 | 3.7 to 4.3; 4.0 to 4.4; 4.5 to 5.2 | 7,930; 39; 119 |
| 2. Only the execution stage loads | 11,861; 13,122 | 3.3 to 3.6; 3.6 to 4.2 | 77; 155 |
| **3. The commit stage loads its own** | 14,763; 7,715 | 3.7 to 4.1; 4.4 to 4.8 | 33; 328 |

The rates do not differ beyond the noise. The third takes about 5% fewer reads than the first in adjacent runs, and deletes code. In these runs its two stages shared a pool,
and a round of the execution waited 14 to 36 ms behind the commit's reads, so they now have one each. The last version with the execution in advance is e2f4431.

## With pruned leaves

All of the above and [pruning](pruned-fragments.md), one run each on new data, with 20,000 writes/s offered. Every feed was served. The shared disk was saturated in each.

| Workload, documents, `memory` | Writes/s | Cores | Reads a write | Read p99, ms | Leaves; reserve, MiB | Resident, MiB |
|---|--:|--:|--:|--:|--:|--:|
| `large-app`, 40 million, 2,400 MiB | 11,596 | 4.3 to 5.4 | 3.0 to 3.4 | 149 | 830; 220 | 2,269 |
| `old-likes`, 20 million, 1,200 MiB | 5,668 | 4.1 to 5.1 | 11.5 | 66 | 131; 255 | 1,115 |
| `old-pages`, the same | 3,933 | 4.3 to 4.5 | 8.6 to 9.3 | 293 | 112; 230 | 1,081 |

`large-profiles` was not run. Neither 20,000 writes/s nor a read p99 of 50 ms was reached, and the rates need an idle disk to mean anything.

## Open

- **13 B a document does not work.** The index takes 15 B and is not evictable. With 752 MiB, the cache is 323 MiB and the index 705, so no leaf stays cached. Giving the blocks in progress
  100 MiB above the index did not help: 25 to 120 writes/s, 467 feeds/s, and 1,377 MB resident. That change was dropped. Only a smaller index can reach this size; [index-size.md](index-size.md) has it.
- **Small settings leave little for leaves.** `old-deletions` with 20 million documents and 1,200 MiB has a cache of 726 MiB: 340 of index, 125 to 240 of reserve under overload, and 110 to 240 of leaves.
  It took 2,500 and 4,700 writes/s at 10 to 17 reads each, with read p99 of 3.5 s and 50 ms, before the last change above. A quarter of the queries' loads found no room.
  An evicted leaf waits for two or three blocks, so smaller blocks would help.
- The Go heap has 190 to 360 MB of live data under a limit of 423, and collected 7 times a second in one overload. The checkpoint's fingerprints take 45 MB of it, and grow with the index.
  The cache was not made to lend or borrow, because its chunks cannot be returned on demand. Resident memory stayed below 2,270 of 2,400 MiB, and the slab within 105% of its limit.
- Deltas grew the index from 590 to 770 MiB over these runs, at the expense of the leaves.
- The 7.9 s above came with idle processors and rounds of 2 ms. The server's limit on reads during an execution lag is the likely cause; it was not traced.
- `PrefetchPrefix` concerns the CPU cache, not the disk, and was not measured again.
