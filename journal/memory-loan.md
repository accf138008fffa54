# Lending idle memory to the cache

## Problem

Twice the `memory` gave 1.3 to 1.6 times the writes, and only about a third of it held leaves. The question was which of the other bytes could.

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

## Design

The shares outside the cache are sized for floods. With 128 GB they are 12 GB, most of it for connections. A smaller share would let a flood exceed `memory` for as long as it lasts, so the cache borrows what is idle and returns it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Memory that can be returned | An arena of its own, for the fragments that loads and the evictor make | The ordinary chunks, each of which keeps some delta or stub. Releasing free pages in those: a delta pins nearly each page (on paper). A second cache of paths that can be dropped at once: it would need its own policy, and I estimated half the gain |
| Emptying it | The evictor frees as much by its usual policy, and a pass over the cached leaves copies the remaining fragments | Evicting every leaf with a recalled block. That takes the busy ones too, and never gets one that each commit changes |
| The offer | The shares of the Go heap and of the transfers, less their greatest need of the last 30 to 60 s. The cache takes seven eighths of that | The present need, whose variation would recall memory at each collection |
| A flood of transfers | It waits for the recall, for at most 3 s. A quarter of that share is never lent | No wait: the peak below |
| A flood of connections | It can exceed `memory` until the recall ends | Delaying `accept`, which would delay honest clients too, and not stop connections that are already open |

## Results

| | Before | With the loan |
|---|--:|--:|
| The replay, with a cache of 170 MiB and an offer of 23 | 2.98 | 2.59 |
| The small replica: borrowed MiB | | 124 to 144 |
| Its resident MiB | 1,095 | 1,180 |
| Its collections a second | 0.9 | 1.2 |

The flood is 72 stalled uploads of 4 MiB and 4,500 connections with stalled bodies of 8 KB, all at once, beside the overload of writes.

| The small replica in that flood | Peak resident, MiB | Above 1,220 | Read p99 of the run, s |
|---|--:|--:|--:|
| No loan | 1,191 | Never | 2.8 |
| The first version | 1,358 | 2 s | 6.2 |
| **Transfers wait for the recall** | 1,254 | 2 s | 7.0 |

The recall took 3 s on those processors. In the first version commits waited for the evictor, whose memory only a commit frees. They now ignore the excess that a recall causes.
