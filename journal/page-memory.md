# Memory for pages

## Problem

A write copies about 17 pages, 26 KB in all, and each page was an object of the Go heap. A replica at 20,000 writes/s collected
garbage every 8 to 20 s. Each mark phase took seconds, and every stall of execution [coincided with one](performance.md).

| For each write, in blocks of 2,000 at scale 0.005 | Leaf pages | Inner pages | KB |
|---|--:|--:|--:|
| Three indexes of likes | 2.4 | 4.9 | 9.8 |
| Three indexes of posts | 3.7 | 5.4 | 16.9 |

In `BenchmarkExecute/mix`, allocation was a fifth of the time and marking and sweeping an eighth. Hashing was a seventh.

## Measurements

One replica on 4 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest, and its generator on 2 more. Scale 0.003, `--memory 10GiB`, 1,000
feeds/s and 15,000 writes/s for 35 s after 10 s of warm-up. The commits of each pair alternate, and differ in nothing else of the
write path. **The host became more than twice as fast during the first pair**, so compare within a column.

| Step | Commit | Cores | Read p99, ms | Read p99.9, ms | Peak memory |
|---|---|---|---|---|---|
| Pages are garbage | 9b68cd7 | 3.31, 2.49, 1.40 | 1,991, 72, 10 | 3,097, 311, 21 | 9.4 GB |
| Replaced pages are reused | 1a14fe6 | 2.79, 1.38, 1.19 | 2,753, 8, 7 | 3,555, 15, 14 | 9.3 GB |
| The same, with cheaper checkpoints | 461bc08 | 0.97, 0.95, 0.94 | 6, 6, 6 | 9, 9, 10 | 8.7 GB |
| Slabs | fd3c729 | 0.95, 0.95, 0.98 | 7, 7, 9 | 18, 16, 38 | 4.7 GB |

Reuse saves about 15%. The host changed within the middle column, which therefore shows nothing. An earlier series had to be
discarded because other work shared the cores.

**On the fast host, slabs halve the memory, save no CPU time and have a worse p99.9.** The version before them had grown its
heap in advance and allocates so little that it can hardly have collected within a run. Slabs take their page faults under load.
Their gain is what happens when a collection does come, which single runs on the slow host show:

| Slow host, 45 s | Mark phase | Between collections | Read p99, ms | Write p99, ms |
|---|---|---|--:|--:|
| Reuse (1a14fe6), two runs | 1.3 to 3.6 s | 13 to 27 s | 4,620, 3,097 | 4,620, 7,602 |
| Slabs, with cheaper checkpoints | 15 to 142 ms | 2 to 4 s | 38 | 264 |

Marking objects grows with the cache, and the target's cache is twenty times larger than this one. That decided it.

## Reuse alone: a wrong guess

The first design kept pages on the heap and put replaced ones on free lists. Anything doubtful, such as an evicted page, was left to the
collector, so it could not leak. I expected collections to become so rare that their cost would not matter.

They did not. The replica still allocated 24 KB a write, in merges of compactions, signature batches and copies of blocks. And a
mark phase took 3.6 s under load, against 58 ms after the preload. Reused pages are scattered, and the retained old pages and the free ones
point at random into the live tree, so each pointer costs several cache misses. Write barriers add the same misses to every copy of
an inner page for as long as marking lasts.

## Slabs

Pages are cut from byte slices, in size classes of 128 bytes. The collector marks each slice and scans none. The slices are on the Go
heap and not from `mmap`, so the memory limit counts them, the race detector covers them, and closing a store unmaps nothing.

Each page must now be freed exactly once, after its last reader. An earlier entry [rejected this](page-structure.md) because one mistake
would be a wrong answer. These rules make it checkable:

- **A page belongs to the latest tree until one commit or one eviction removes it.** A guard word in each inner page orders loads,
  evictions and the commit's copy. A page loaded below a superseded parent is an ordinary heap object that nothing points to.
- **A removed page waits for every snapshot up to the one that was the latest.** Readers pin a snapshot with one atomic addition.
- **A checkpoint holds only the versions that it writes.** A pin would retain all that is replaced during its seconds.
- **Only commits free evicted pages.** A replica in a minority has none, so its cache stops taking pages once half of it waits.
- **A root that execution has left 4 s and one window behind is dropped.** It would otherwise retain 26 KB for each later write.

The tests overwrite every free block beside concurrent readers, and then require each block to be in the tree or free, once. A client verifies
each answer and each voter compares its root, so a miss would be a failed read or a stopped replica. An independent review found no use after
free, and one retention: a refused query kept its pin until the client had read the refusal.

| Rejected | Why |
|---|---|
| A reference count in each page | A copy of an inner page would miss the cache once for each child |
| Ownership masks in superseded parents | They must match every path that copies a child pointer. Refusing to attach needs no record |
| Slabs only while the state fits in memory | The first eviction would free nothing |

With pages outside its view the collector needs little headroom: a thirty-second of `memory`, and at least 256 MiB. That removed
the early collections and the growing of the heap in advance, whose last collection had frozen a restarted replica for 2.3 s.

## Growth under sustained writes

With a full cache of 14 GB, the slabs grew from 17 to 19.5 GB in three minutes. I first blamed a drift of page sizes. But in a small copy of that run, the free blocks
piled up in the two classes with the most blocks. The search for empty slabs took a class's free blocks away while it sorted them, so a concurrent commit found none and
added a slab. That made the next sort longer. Now an eighth of what the class took since the last search stays available, and an allocation that exhausts it waits.

The copy is a state machine without a network, on 2 vCPUs: scale 0.0005, a cache of 128 MiB, slabs of 256 KiB, blocks of 40 writes, and 3,659 keys that are read in turn.
From 600,000 writes on, the mix changes every 100,000: only likes, only posts, only profile edits, only likes. One run each:

| Slabs in MiB, after this many writes | 25,000 | 250,000 | 500,000 | 750,000 | 975,000 |
|---|--:|--:|--:|--:|--:|
| Before | 170 | 188 | 250 | 267 | 297 |
| After | 164 | 165 | 164 | 165 | 185 |

A real replica with a cache of 171 MiB has slabs of 64 KiB, and gains less. One run each, with its generator on the same 2 vCPUs and 100 feeds/s:

| Version | Writes/s | Slabs after the first and the last minute, MiB | Read p99, ms |
|---|--:|---|--:|
| Before, 10 minutes | 1,500 | 225, 244 | 21 |
| After, 10 minutes | 1,500 | 226, 235 | 18 |
| After, 24 minutes | 2,500 | 230, 245 | 38 |

**So a slower growth remains**, probably the drift after all. The large run was not repeated. A real bound would have an eviction move the pages out of sparse slabs, which was not built.

## The rest of the write path

| Change | Its own effect |
|---|---|
| Reusing the buffers of batches and updates, together with the free lists | Allocation in execution fell from 35 to 3 KB a write |
| Prefetching the pages that a checkpoint encodes | 11.3 to 6.5 µs a write, one profile each |
| At most three quarters of the processors in a commit, so that the scheduler still polls the network | Read p50 2.4 to 2.0 ms and no change in p99, one pair on 4 vCPUs: not established |
| Forks of about 128 changes in place of up to 1,024, and less serial work | None on 6 vCPUs, which a commit saturates either way. It is meant for 60,000 writes/s on many |
| Blocks of 3,000 or 4,000 writes in place of 2,000 | 83, 82 and 80 µs a write, so the block interval stayed |

In the steady state, compaction writes about five bytes for each byte of a checkpoint and takes a fifth of the replica's CPU time. Half of that is the
kernel filling its page cache. Direct writes were not tried. Larger batches would rewrite less, and would exceed the target for disk use.

## Later

The slabs have since left the Go heap and got a hard limit; see [state-store.md](state-store.md).
