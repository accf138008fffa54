# The cost of a page that is not in memory

## Problem

At 101 million documents (20.4 GB) under a cap of 1,865 MB, page cache included, a replica applied 1,100 writes/s beside 350 feeds/s.
The target is 20,000 and 2,500. The profile had 61% of the CPU time in page loads, at 117 µs each: 76 µs for each `pread` that
missed the kernel's cache, about 55 µs in Pebble's `Get`, and only 14 µs to decode and hash the page.

All runs are one replica and the generator on 6 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest. Other work shared the host's caches and the
disk, and the same run took 730 to 1,490 µs for each write within five minutes. **So options were compared by their counts, in one run each,
and were not timed alternately.** "Per write" includes an eighth of a feed.

## Where the loads go

Loads a second at 1,100 writes/s, most of them likes, and 350 feeds/s, before the changes:

| Tree | Leaf pages | Height 1 | Height 2 | Higher | Caused by |
|---|--:|--:|--:|--:|---|
| `likes` | 2,275 | 1,023 | 549 | 7 | Each like; the viewer's likes in a feed |
| `likes/by_owner` | 579 | 554 | 507 | 7 | Each like |
| `likes/by_post` | 499 | 300 | 137 | 3 | Likes of old posts |
| `posts` | 1,593 | 979 | 246 | 3 | Counts and pins; quoted posts without a pin |
| `posts/by_owner` | 1,817 | 677 | 332 | 3 | Counts, pins and new posts; timelines |
| `posts/by_topic` | 2,702 | 625 | 178 | 0 | The same |
| Accounts, profiles | 1,455 | 221 | 0 | 0 | Signing keys; authors without a pin |
| Reverse indexes of pins | 246 | 100 | 18 | 0 | Finding who pins a liked post |

Solving two such tables for the two rates gives roughly 18 leaf pages for a feed and 3.2 for a write. I looked for loads that no
answer or root needs, and found none: each leaf page is changed, returned, or holds a key or a referrer that decides the result.

**That puts the target out of reach on this machine.** Leaf pages alone are about 110,000 loads a second at the target rates. The disk serves
61,000 reads of 16 KiB a second, and six cores pay for 45,000 to 90,000 loads, depending on the host, if they do nothing else.

## Reads

A C program, random reads of the tables for 2 s:

| Method | Size | Reads/s | CPU time each |
|---|---|--:|--:|
| `pread` through the kernel's cache, 32 threads | 4 KiB | 57,000 | 33 µs |
| | 16 KiB | 27,000 | 61 µs |
| `pread` with `O_DIRECT`, 32 threads | 4 KiB | 71,000 | 21 µs |
| | 16 KiB | 61,000 | 20 µs |
| `io_submit` with `O_DIRECT`, in batches from one thread | 16 KiB | 37,000 | 7 µs |

The kernel's cache costs a page allocation and a reclaim for each 4 KiB, and under the cap it held 1% of the files. A blocking read also
keeps its Go processor until the runtime's monitor takes it away.

**Choice:** direct reads through `io_submit`, one for each call, when the memory beside the `memory` setting is less than an eighth of the
files. A read then costs 30 to 33 µs instead of 76, and `memory` can be 96% of the cap instead of 79%. With more spare memory the kernel's cache
stays, because a hit there needs no disk operation. Submitting in batches might save 15 µs more, or 7% of a replica's time; it was not built.
`io_submit` can block on a slow disk, so it is not a raw system call. Direct writes were not built either: `write` is 3% of the profile.

## A second cache, of records

A page takes 2.5 times its record, for its hashes and slots. So an evicted page is encoded and kept in a ring buffer
([freecache](https://github.com/coocood/freecache)), and a load from there costs about 15 µs. Inner pages have half of it to themselves.
The record's key is the page's disk key, and the parent's hash detects a stale one, so commits never touch this cache.

| `memory` of 1,700 MiB, third interval of 20 s | Loads from Pebble per write | Disk reads per write |
|---|--:|--:|
| 800 MB of pages | 11.3 | 9.1 |
| 400 MB of pages and 590 MB of records (chosen) | 8.6 | 6.8 |

The first row has less cache because its pages needed headroom for the garbage collector. With records, the loads of height 2 and above
fell from 2,000 a second to 300, at a higher write rate. Pages of height 1 take 1 GB as records, and still miss.

The first version switched to the two caches while it ran. Once pages lived in slabs, the memory of the evicted half could not be
returned, so the store now decides when it opens. One bug was found by reading: the record was replaced after the page was detached. A like
and its unlike restore a page's hash but not the cut of its children, so a load in between could have taken the older record.

## What did not help

| Option | Result |
|---|---|
| 4 KiB blocks above the lowest level, and index blocks of 128 KiB | The same 6.8 disk reads per write, and 10.9 instead of 7.9 misses of the block cache |
| Leaf pages of up to 1 KiB written whole (scale 0.005) | 11.4 instead of 12.1 disk reads, for 36 instead of 21 KB written |
| All leaf pages written whole (scale 0.005) | 10.5 disk reads, for 77 KB written, and no less CPU time |
| Huge pages for `malloc` | Within the noise |

A `Get` still cost about 110 µs on the busy host: the read 33, `calloc` of two blocks 15, inserting into and searching the block cache 19, and opening an
iterator in each level 15. I first ruled out reading the tables directly, as an engine of our own. The next section did it in 450 lines.

## Reading Pebble's tables directly

From here on, the runs are at 101 million documents, with the replica on 9 vCPUs of a quieter host, one run each unless stated.

At 3,200 writes/s and 400 feeds/s under the cap, `Get` was half of all CPU time, and the system calls only a quarter of that half. Pebble exports its block
formats and its list of tables, tables never change, and a load checks the result against the parent's hash. So `internal/pointread` keeps each table's
index and filter in memory, reads a block into one of 1,024 reused buffers, and leaves every doubtful case to `Get`. Pebble still writes and compacts.

| | Cores | CPU time in the database for each load | Disk reads/s | Process | Read p99 | Write p99 |
|---|--:|--:|--:|--:|--:|--:|
| `Get`, two runs | 4.92, 4.81 | 92 µs | 22,000 to 23,600 | 1,850 MB | 72, 25 ms | 2,073, 647 ms |
| Point reads | 3.46 | 38 µs | 19,000 to 22,100 | 1,720 MB | 20 ms | 258 ms |

I expected more disk reads, since 16 MB of buffers replace a block cache of 139 MB. There were fewer, probably because data blocks had been evicting
the indexes. Of the 38 µs, 20 are `io_submit` and `io_getevents`. What is left of the profile is flat: those calls 15%, decoding and hashing 11%, eviction 10%,
commits 10%, the scheduler 8% and compaction 5%. Execution is busy all the time from 4,400 writes/s on, at 5 cores, because the phases of a block wait
for the disk in turn. Prefetching the next block would overlap them. It was not built, because six cores end at about 5,300 writes/s.

## Three faults that the larger runs showed

**Collections without pause.** Offered 6,000 writes/s, the replica applied 920, with 41 collections a second. The memory limit stayed 40 MiB above the
live data, but Go keeps its heap 3% below the limit, which is more than that from 1.3 GB on, and sooner with the runtime's own memory. With 4% added, the
same load applied 3,500 to 4,400 writes/s, and read p99 fell from 1,081 to 34 ms.

**Two caches of the same records.** With memory of twice the data, the kernel cached every file, and the record cache still took five eighths of the cache.

| Cap, and `memory` | Offered writes/s | Reads | Record cache | Applied writes/s | Cores | Read p99 |
|---|--:|---|---|--:|--:|--:|
| 40.7 GB, 16 GiB | 20,000 | Kernel's cache | Yes | 16,796 | 7.45 | 313 ms |
| | | Kernel's cache | **No** | 19,962 | 6.32 | 96 ms |
| 10.2 GB, 7 GiB | 10,000 | Kernel's cache | Yes | 6,589 | 5.53 | 66 ms |
| | | Kernel's cache | No | 6,497 | 5.52 | 92 ms |
| | | **Direct** | **Yes** | 7,312 | 5.45 | 37 ms |

So one threshold now decides both: direct reads and the record cache apply when the kernel can cache less than half of the files. It was an eighth, and
only for the reads. Half is a guess between the two measured points, 13% and 116%. The last row also bounds the inner pages' share of the record cache by their size.

**A sort under a lock.** The 96 ms were spikes about once a second. I blamed readers that keep their processor, and a `Gosched` after each read changed nothing
(87 ms). An execution trace showed queries waiting for the block pool, whose search for empty slabs sorted all free blocks under its lock. With the sort outside it,
read p99 fell from 71 to 16 ms, and p99.9 from 135 to 32 ms.

## Thirty minutes under the cap

The first minute is no guide. The replica applied 4,300 writes/s in it, but disk reads per write rose from 6 to 8.7 as deltas spread over the levels, and compaction from
nothing to 27 KB. At 3,200 writes/s, execution was then busy 65 to 99% of the time, and write p99 was 1.4 s. I expected 2,600 to leave enough slack. It did for 28 minutes,
until disk reads took nearly twice as long for a minute, and write p99 was 1.4 s again. A block's time follows the disk's latency, not its throughput: the disk was at a third
of its limit. So prefetching the next block, which I had rejected by its gain in throughput, is the next thing to try for this tail.

## Memory

**Growth.** The process grew by 2 MB a minute, with 250 MB outside the Go heap. Pebble calls `malloc` from whichever thread runs a read, glibc gives
threads their own arenas, and each arena grows towards the size of the block cache. `internal/heap` now sets one arena before the runtime starts.
Outside the Go heap are then 150 MB, of which 126 are the block cache, and neither part grows ([storage.md](../docs/storage.md)).

**Shares.** I first gave the caches fixed shares of the setting. At 128 MiB and at 224 MiB the live heap then exceeded the runtime's limit, the collector ran
up to 80 times a second, and the small-cache fault run failed 612 of 74,118 calls. The pages of the blocks in progress follow the write rate, not the
setting: the slabs held twice the cache. So half of the setting, up to 256 MiB, is reserved first, and the limit stays 40 MiB above the live data.
With five eighths reserved, the same 224 MiB had 0.7 collections a second, so half suffices. The fault run now has no failed call, also in a build that forces direct reads.

## Feeds on data that fits in memory

No version without a disk exists to compare with. So the first row is a build without the only work that the cache adds to a read, the stamp of
a page's last use. The same 2,000 feeds at scale 0.005, three alternating rounds, each the median of nine runs:

| Store | µs per feed |
|---|---|
| All in memory, without the stamps | 91, 64, 60 |
| All in memory | 90, 60, 55 |
| A cache of 2 GB for 4.6 GB of pages, with the record cache; these feeds' pages are in it | 94, 53, 62 |

The rounds differ more than the rows, and no row is over 4% slower than the first in any round.
