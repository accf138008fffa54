# The commit stage: its wall time and its page walks

## Problem

With the data on disk, the commit stage was 83% busy on a fleet while two cores idled, and took a fifth of the CPU time. A trace of 664d71fe under overload, on 8 vCPUs of a busy Intel guest, has about 14 blocks in 3 s:

| The stage's time | ms a block | What runs |
|---|--:|---|
| Waiting for the prefetch | 90 | The disk. All trees load together and end together |
| Waiting for the trees | 53 | One core for each tree. The disk has only execution's small rounds |
| Running | 29 | One core: the results, freeing old blocks, and about 14 ms of accounts for the replaced stubs |
| The allocator's mutex; the writer's | 8; 1 | |
| Waiting for execution | 28 | |

No fsync is on that path. Execution starts when the previous group enters this stage, so the period of a block is half the sum of execution, prefetch and commit, or the execution if that is longer.

**The changes give about 5% more writes/s, and execution's wall time is then the limit. The commit takes about a tenth less CPU time, with the sorting for its prefetch, which is 2% of a replica. The aim of a third was missed.**

## Wall time

One replica on 8 cores of an otherwise idle AMD EPYC guest had `large-app.json` at scale 0.02 in 2,400 MiB, and was offered 45,000 writes/s and 2,500 feeds/s. The process switched its variant every 2.5 s, from 20 s on, in six runs of a minute.
[commit-variants.patch](prototypes/commit-variants.patch) applies to f587c0cf. A mean has 15 to 17 turns, and **a standard error of about 550**, so no single step is beyond doubt.
It omits the first run, whose turns had 3,000 to 43,600; with it, the rows are 21,600, 23,400, 24,300, 25,300 and 22,500.

| Variant | Writes/s | Execution; commit busy, all runs |
|---|--:|--:|
| As before, but with sorted keys in the prefetch | 22,400 | 82; 82% |
| A change that misses is deferred, and the trees account for their stubs in parallel | 22,800 | 89; 85% |
| **And the prefetch loads each tree in eight ranges of keys, which the commit follows from the half on (chosen)** | **23,500** | 95; 79% |
| From the first range on | 24,400 | 95; 77% |
| From the half on, with 64 reads of the prefetch in progress in place of 160 | 23,200 | 78; 86% |

- **The earlier start was not chosen.** The commit would hold the writer's mutex during nearly the whole prefetch, so the evictor, the cleaner and the end of a checkpoint would get one turn a block. No run was long enough to show what that costs the cleaner.
- **Ranges, not trees.** The trees with most reads also take longest to hash, so the last tree would leave most of the hashing after the last read.
- The last row suggests that a fifth of execution's time is waiting behind the prefetch's reads. A shallower queue only moves that time to the commit.
- A congested cache still waits for the whole prefetch, and [searches again](block-pipeline.md#with-less-memory).

## CPU time

### The limit

On the Intel guest, with 1 GiB in huge pages, a prefetched line costs **48 ns in a new page of 4 KiB, and 8 ns in the same page**. Reading it again takes 3 to 5 ns after 1,024 pages, and 17 after 2,560, or 57 if it depends on the read before.
So the unit of cost is the page walk, and not the cache line.

A write copies 72 inner nodes and 8 stubs (counted, with the former schema at scale 0.01). Each inner node needs its old version, its sibling and a new block, and each stub about eight pages for its versions, deltas, leaves, key and value.
That is about 280 pages or 13 µs. The SHA-256 kernels take 7, so **the limit is about 20 µs, and the commit takes 55.** The prefetch's descents add 12 to 17. The rest is spread over planning, copying and encoding, where no function has 7%.

### Each change's own gain

Two processes ran `BenchmarkExecute/mix` at the same time on the same four cores, at scale 0.01 with 800 MiB of cache, the files in memory and blocks of 2,000 writes. A figure is one such pair, from their profiles; equal parts differ by about 3%.

| Change | µs a write, before; after |
|---|---|
| A change that needs a load is deferred. The commit used to search all later changes at its first miss, which nearly every block has | Descents: 10.2; 6.7 |
| The stubs are accounted for in prefetched groups | 5.6; 3.0 |
| A batch has 32 scattered changes in place of 64, whose 2,200 pages exceeded the TLB | Commit: 57.3; 55.4, and in memory 40.1; 38.4. On the AMD guest 4.3% less, with the length drawn for each batch |
| Sorting the prefetch's keys into ranges, **a cost** | 0; 2.0 |

### Other workloads

The same method, with all changes. The last three have their whole dataset, 300 MiB and blocks of 1,000 writes. The benchmark does not wait for the evictor, so its loads vary by a tenth when the cache overflows.

| Workload | µs a write, before; after | Loads a write |
|---|--:|--:|
| `large-app`, blocks of 100 | 217; 210 | 2.54; 2.54 |
| Blocks of 8,000 | 320; 314 | 4.58; 3.98 |
| `many-profile-edits` | 395; 374 | 5.24; 4.98 |
| `old-likes` | 322; 313 | 5.20; 5.08 |
| `large-profiles` | 428; 435 | 8.26; **9.05** |

Deferring first made `large-profiles` 5% slower. Its blocks often exceed the cache, and the commit learned that only at its end, and started again in slices. The slices now continue from its result.
It also remembered only the last deferred leaf. But the descent of a key that is a prefix of others can end at a much later one, and the commit then loaded a stub that it had made.

### What gained nothing

I expected most from allocating a path in one page, because a later descent then finds one child of each node there.

| Tried | Result |
|---|---|
| Free small blocks in a bitmap, handed out page by page ([patch](prototypes/page-queue.patch), for d18eab88) | A page yields only 3.5 lines. The descents gained 3 µs a write and the new blocks 2, and the bitmaps, which miss too, cost 11 |
| Each generation's blocks sorted by page before they are freed ([patch](prototypes/sorted-free.patch)) | The commit gained 4 µs and the sort cost 2, while equal parts differed by as much |
| Reading each sibling during the descent, in case the CPU drops prefetches | 0.1% more, on the AMD guest |
| Copying a sibling's hash when its count is read | 0.6% less |
| Prefetching a group's pruned leaves together, which was kept | 0.6% less |
| `runtime.Gosched` after each batch | The same writes/s on 4 contended cores, and a proof's p99 of 66 ms for 76. Not kept: under an overload of reads, each batch would wait behind all of them |

Not built: keeping a new node in the page of its old version. A descent would then touch about 3 pages in place of 18, which I estimate at 6% of a replica. It needs a quarter of each such page free.

## Checkpoints

They take 5% of the CPU time, of which a sixth writes leaves and the rest walks and encodes the index. A replica wrote 2.0 to 2.3 KB a write, all files of the store included.
On 4 contended cores, a proof's p99 was 110 ms during a checkpoint and 60 ms otherwise, and 16% of the proofs met one (one run, with the disk shared).

They were not changed. The [schedule](checkpoint-schedule.md) follows a checkpoint's duration, so a faster one shortens the replay and [saves no CPU time](disk-write-cpu.md#each-changes-own-gain). Fewer would lengthen a restart, whose target has no margin.
