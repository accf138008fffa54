# The size of the resident index

## Problem

The [node store](node-store.md) never evicts its index. With leaves of 128 entries and 8 KiB that took 15 B a document, and 19 with deltas. At the target of 13 B a document plus 256 MiB,
40 million documents have 752 MiB, of which the cache got 323. The replica [took 25 to 120 writes/s and 1,377 MB](node-cache.md#open), where 57db603 takes 2,300 to 3,000.

## Method

`large-app.json` with `benchmarks/disk.sh`, one feed for 5 writes, and files in memory. The replica had 2 vCPUs of a guest with a load average of 100 to 190, and got 1.0 to 1.4 of them.
Each figure is **one run** of 15 to 150 s. Trust the counts. No run had a real disk or 8 cores, so **12,000 writes/s is not confirmed**, and 57db603 was not run beside it.

## Where the bytes are

10.1 million documents after a load, with 128 entries and 8 KiB. The right columns count the leaves of the same trees at other limits.

| Tree | Mean entries | Mean bytes | Label, B | Thousands of leaves | 256, 8 KiB | 256, 16 KiB | 512, 16 KiB | 512, 32 KiB | 1,024, 32 KiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `likes` | 63 | 1,844 | 8.6 | 126 | 69 | 69 | 37 | 37 | 20 |
| `likes/by_owner` | 65 | 2,413 | 9.1 | 123 | 78 | 68 | 42 | 37 | 23 |
| `likes/by_post` | 63 | 1,835 | 9.2 | 127 | 68 | 68 | 35 | 35 | 18 |
| `posts` | 15 | 5,259 | 4.8 | 103 | 103 | 52 | 52 | 29 | 29 |
| `posts/by_owner` | 12 | 4,331 | 10.6 | 131 | 131 | 70 | 70 | 37 | 37 |
| `posts/by_topic` | 15 | 5,478 | 8.9 | 103 | 103 | 51 | 51 | 25 | 25 |
| All, with the small trees | | | 8.6 | 733 | 568 | 388 | 296 | 204 | 155 |
| **B a document** | | | | **13.9** | 10.8 | 7.4 | 5.6 | **3.9** | 2.9 |

A leaf costs 192 B: 96 for the stub, 9 for its label, 23 of rounding, which the first bytes of a delta use, and 64 for an inner node. The checkpoint's summary adds 14 on the Go heap, and a cached leaf 16 in the leaf table.
Footers were not measured. The workload adds about 120 B of deltas for each write.

I expected to gain from the low fill. But a leaf is a whole subtree, and these are already the largest that fit: 49 to 67% of the limit that binds. Only 10% are below 16 entries and 1 KiB.
Removing all rounding would save an eighth. So the limit is the only large lever.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| The limit | Both limits double while the estimated index exceeds two fifths of the cache, up to 512 entries and 32 KiB. The estimate needs only the sizes of the trees, and is 9% above the actual index at the first limit and 2% below it at the last | A large limit for all, because [each doubling costs CPU time](leaf-records.md#the-size-of-a-leaf) where memory is ample. 512 entries and 16 KiB, whose index would take half of this cache. 64 KiB was not run: a read already has 14 KB |
| A state that shrinks | The limit does not fall until a restart. A leaf above the limit is cut by its next change | Following it at once, which would split and merge in turn around a threshold |
| Old, smaller leaves | The cleaner replaces each largest subtree that fits by one stub, in place, while the index exceeds its share. No hash changes, so readers and checkpoints needed no change | A rewrite in `Open`, which takes hours for a large state and twice the disk. Merges in commits, which never reach cold leaves |
| New stores | A state sync and a migration know the sizes. A bulk load estimates them from its documents | Only the merge, which would start each such replica above its memory |
| Tools that open a store | No `CacheBytes`, so the first limit and no merge | The default cache, for which `check` would reshape a large state |
| The budget of deltas | A third of what the index leaves of the cache, and at least a sixteenth of the cache | A quarter of the cache, which here was half of what the index left. A third of what the reserve leaves too, which would rewrite nearly each changed leaf (calculated) |
| The base of `memory` | 96 MiB plus a twelfth, which is 159 MiB here, and unchanged below 330 MiB and from 1,920 | 256 MiB. The Go heap then had a limit of 306 MiB for about 100 of live data |

## Results

40 million documents and 752 MiB, which is 789 MB. The index takes 150 MiB.

| Change | Offered writes/s | Writes/s | Cores | Reads a write | Cached leaves, MiB | Resident, MB |
|---|--:|--:|--:|--:|--:|--:|
| Leaves of 32 KiB, cache of 323 MiB | 2,000 | 980 to 1,250 | 0.9 to 1.2 | 8.4 to 9.1 | 34 to 101 | 685 |
| **And the smaller base: cache of 420 MiB** | 2,000 | All | 1.2 to 1.3 | 5.1 to 5.4 | 157 to 171 | 682 |
| The same, with blocks twice as large | 2,000 | All | 1.0 to 1.2 | 4.6 to 4.9 | 108 to 137 | 686 |
| The same, far above what its cores can do | 12,000 | 210 to 650 | 1.1 to 1.5 | 12 to 23 | 98 to 182 | 739 |

In the last row, with 2,400 feeds/s offered too, the collector ran up to 13 times a second. That is the price of the smaller base. Read p99 was 0.4 to 0.5 s in the two rows that kept up.
The second row extrapolates to about 12,000 writes/s on 8 cores by CPU time alone. The disk would have to read 0.9 GB/s, and the memory of the blocks in progress is likely to limit it first.

**A smaller scale misled me.** 10 million documents with a quarter of the cache took 12 to 24 reads a write at 16 and 32 KiB alike. The leaves of the blocks in progress do not shrink with the state.

**The merge.** 10 million documents were loaded with small leaves, and started with 384 MiB and 200 writes/s. The index fell from 134 to 61 MiB within 10 s, for 1 GB of writes. None of 2,906 answers was wrong.

The evictor now wakes the cleaner only after a sixteenth of the allowed garbage has been written, and not after each step. That and the budget of deltas were not measured alone.

**Tried and dropped:** merging each delta above the mean when its leaf is evicted, once the budget is exceeded, which would save the read of the present sweep. The deltas stayed below the budget in the runs that compared the two, so nothing is known of its gain.

## Open

The limit is now [chosen for each tree](cache-admission.md), and starts at 256 entries.

- **A merge returns little memory to the kernel until a restart.** The remaining inner nodes are scattered over the chunks of small blocks. In the run above, the heap kept 226 MiB for a cache of 154, and the process 415 MB for a setting of 403. After a restart it had 370 to 387.
- A checkpoint keeps the old stubs of an unchanged subtree until their segments are cleaned, so a restart repeats a part of the merge: about a third of it in that run.
- **An overload with little room sustains itself.** With 154 MiB of cache and 2,000 writes/s offered, the reserve stayed at its bound, leaves kept 6 to 37 MiB, a third of the loads were not cached, and a write took 10 to 13 reads.
- No run at 40 million documents filled the budget of deltas, which would take 70 MiB more from the leaves.
- A proof's limit on loaded bytes counts whole leaves, so a cold query reaches it sooner with large ones.
- `cluster restore` writes leaves of the first limit, and relies on the merge.
