# Lending idle memory to the cache

## Problem

Twice the `memory` gave 1.3 to 1.6 times the writes, and only about a third of it held leaves. The question was which of the other bytes could.

**None was gained.** A loan of the idle shares was built, and removed again. What stays is [a better charge for whole leaves](pruned-fragments.md#the-memory-that-a-whole-leaf-pays-for), which saves 6% of the reads, and two mutexes that spin.

## Method

*The replay* is that of [pruned-fragments.md](pruned-fragments.md#method), with `DIST=0.1`, three retained snapshots, a checkpoint every 50 blocks, and 360,000 writes, which are like three minutes of the baseline.
Its figures are the reads a write in the last sixth, and repeat within 1%. Its CPU times vary by a tenth.
*The small replica* has 20 million documents in 1,220 MiB, files in memory, and 4 vCPUs that it shares with its generator on a busy guest. It took about 5,000 writes/s. Each figure is one run.

## Where the memory was

The replay after 600,000 writes, times ten, with what is outside the cache from the baseline's heap profile. The schema is that of 664d71fe.

| MiB of 2,400 | | Grows with |
|---|--:|---|
| Stubs and inner nodes | 480 | Documents |
| Deltas, 35 of them rounding | 345 | Documents. The cleaner's merges level them off below their budget |
| Whole leaves; pruned leaves | 390; 250 | What is left |
| Reserve for old heights | 205 | The write rate, and a 64th of the cache |
| Free blocks | 113 | The cache |
| Go heap: live; garbage, stacks and metadata | 235; 188 | Mostly fixed. No allocation site has more than 34, which the checkpoint's summaries take |
| Share of transfers, idle | 101 | A 64th of `memory` |
| The executable and the kernel | 48 | Fixed |

Reads fall with about the square root of the leaves' memory, so 100 MiB are worth 7%.

## The loan

The shares outside the cache are sized for floods. With 128 GB they are 12 GB, most of it for connections. A smaller share would let a flood exceed `memory` for as long as it lasts, so the cache borrowed what was idle, and returned it.
[memory-loan.patch](prototypes/memory-loan.patch) has the last version, with its tests, and applies to the commit that added it.

| Question | Built | Rejected, and why |
|---|---|---|
| Memory that can be returned | An arena of its own, for the fragments that loads and the evictor make | The ordinary chunks, each of which keeps some delta or stub. Releasing free pages in those: a delta pins nearly each page (on paper). A second cache of paths that can be dropped at once: it would need its own policy, and I estimated half the gain |
| Emptying it | The evictor frees as much by its usual policy, and a pass over the cached leaves copies the remaining fragments | Evicting every leaf with a recalled block. That takes the busy ones too, and never gets one that each commit changes |
| The offer | The least idle memory of the last 30 to 60 s, of which the cache takes seven eighths | The present value, whose variation would recall memory at each collection |

**The memory comes back too slowly for a flood.** Only commits free it. That took 1.2 s without writes, 1 to 3 s under overload, and does not happen without a quorum.
The flood is 72 stalled uploads of 4 MiB and 4,500 connections with stalled bodies of 8 KB, all at once, beside the overload of writes.

| The small replica, with `memory` of 1,220 MiB | Borrowed MiB | Peak resident MiB in the flood |
|---|--:|--:|
| No loan | | 1,191 |
| 1. All that the Go heap and the transfers leave idle | 164 | **1,358** |
| 2. Transfers wait for the recall for up to 3 s, and commits do not wait for its evictions (cd0a6e66) | 124 to 144 | **1,254** |
| 3. Only three quarters of the connections' share, and `max_connections` falls by what the cache holds (4b3425c1) | 49 | 1,145 |
| That with half the documents, no quorum and so no writes | | 1,139. It kept 1,656 connections, against 4,519 without a loan |

`BenchmarkBlocksAtTheWorkLimit`, with 1,024 MiB, peaked at 992, 1,019 and 989 MiB without an offer, and at 1,005, 1,014 and **1,037** with version 3. Nothing withholds memory from a block.

| Reads a write in the replay | Before | With a loan of 20 MiB |
|---|--:|--:|
| `large-app`, the schema of 664d71fe, a cache of 170 MiB | 2.98 | 2.59 |
| `many-profile-edits`; this and the next have 60,000 writes and 160 MiB, and include [the new charge](pruned-fragments.md#the-memory-that-a-whole-leaf-pays-for) of whole leaves | 6.04 | 5.05 |
| `many-quotes` | 4.06 | 3.52 |
| `old-deletions` | 5.13 | 4.61 |
| `old-likes` | 5.20 | 5.12 |

**Why it was removed.** That loan is the size of versions 1 and 2, which break the bound. Version 3 can lend the baseline at most 98 MiB, or 7% of its reads. On 16 machines, 27% fewer reads relieved the stages by only 8%, so it is worth 2 to 3% of the capacity.
For that it needs a second controller, moves blocks beside readers that take no lock, and leaves a quarter of `max_connections` to a sudden crowd or a cluster without a quorum.

**No share can go to the cache for good.** Without a loan, the flood came within 29 MiB of `memory` and the heaviest blocks within 5.

## The mutexes of the heap and of the leaf table

A `sync.Mutex` spins only while a processor is idle. In a trace of the baseline, goroutines parked 2,300 times a second on the heap's mutex, and then waited in the run queue: that was a fifth of the feeds' time there, and two fifths of the commit's.
Both mutexes now spin for about 10 µs first. In the small replica, 13,100 of 81,300 collisions parked, against all of 60,700. Spinning took 0.6% of the CPU time. Its latencies vary too much to show the gain.

## Tried and dropped

| Option | Result | Why it was dropped |
|---|---|---|
| Merging the deltas that are longer than the one of the mean byte, with a budget of an eighth in place of a third | 3.14 reads against 3.35, and 4.5 KB written against 3.2, after 600,000 writes | The cleaner then reads 0.44 leaves a write in place of 0.19, and the CPU time did not fall. With the usual budget the rule changes nothing, because that is never reached |
| Leaves twice as large, for the trees of likes; of posts | 2.19; 2.14 reads against 2.25, and 2.7; 3.4 KB written against 2.2 | Each read is longer, and the replay took about a tenth more CPU time |
| A 32nd of the cache for free blocks, in place of a sixteenth | 2.85 reads against 2.98. The small replica had 25 MiB more leaves, of which 5 exceeded the limit | It joined free blocks four times a second in place of twice, each time for 5 ms under the heap's mutex |
| Stubs in units of 16 B (on paper) | 42 MiB, or 3% of the reads | Half of the headers would span two cache lines. No layout that I found fits in 96 B |
| Freeing the fragments that commits replace during a checkpoint (on paper) | At most half of what a checkpoint holds, which was under 30 MiB for a small part of the time | |

## The evictor

**It is not cheaper.** It takes 5 to 7% of the CPU time. A write causes 15 visits, 6 walks over a whole leaf and 1.1 prunings, which touch about 80 blocks. A prefetch of a block in another page takes about 50 ns on these guests, however many are pending.
The prunings are a third of its time. Each walk that could go saves about 0.5% of the replica's (calculated), and fewer visits [saved nothing](pruned-fragments.md#the-memory-that-a-whole-leaf-pays-for).
A large gain needs each leaf in one block, or its marks in the stub.
