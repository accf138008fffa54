# Pages on disk

## Problem

Two billion documents are six billion entries, and each write changes about seven of them at random keys. One record per
trie node is too many records. Whole 4 KiB pages under hashed keys cost Pebble 85 µs each. So a record is one page without
its inner hashes, under the page's key prefix, and a load recomputes them. That left four questions: what a checkpoint writes
for a changed page, where parents lie, how large a block is, and whether an index entry copies its document.

The machine is a 32-vCPU AMD EPYC KVM guest with 125 GiB and had a load average of 20 to 110. So the comparisons use counts.
A *load* decodes one page. A *block read* is a miss of Pebble's block cache. Unless stated, a row is one run of a real replica
under `proofjoin bench` at scale 0.005 (1.8 GB on disk), with 67 MB of pages and a block cache of 33 MB. That is the
share that pages and the kernel's cache get when a process is capped at a tenth of its data.

[disk-reads.md](disk-reads.md) and [write-amplification.md](write-amplification.md) have the later changes to the caches and the deltas.

## Whole pages or deltas

A delta holds the changed items of a page, as a Pebble merge operand. 1,200 writes/s for two minutes, all three side by side.
Block reads exclude those of compactions, estimated as the bytes compacted divided by 14 KB.

| A checkpoint writes | Checkpoint bytes per write | All bytes written per write | Block reads per write, first 30 s | Last 30 s |
|---|---|---|---|---|
| Deltas | 2.2 KB | 32 KB | 8.2 | 12.4 |
| Inner pages whole, deltas of leaf pages | 5.9 KB | 43 KB | 7.7 | 9.4 |
| Whole pages | 8.5 KB | 67 KB | 7.6 | 8.1 |

Deltas looked free at first: after 50 s at scale 0.05 they had the same block reads as whole pages, for a third of the bytes.
That run was too short. An inner page changes with every entry below it, so it ends up with a delta in every level, and a load
reads them all.

**Choice:** deltas while little is read back. A checkpoint writes inner pages whole if, since the last one, the store loaded more
than one page for every eight that it must write. The first rule was to switch at the first eviction, which would have charged a
state that almost fits. For the third row, remove the branch of `changeWriter.writePage` that writes a delta. It suits a disk that is short of
read operations and has write bandwidth to spare.

One record per entry was not built. A load would be a range scan, which seeks in every level without a Bloom filter, and the
parents' hashes would still need records of their own.

## Position of parents, and block size

800 writes/s and 100 feeds/s, run apart for 30 s from a fresh load, with deltas. Block reads include those of compactions,
about 1.1 per write.

| Layout | Disk | Block reads per write | Per feed |
|---|---|---|---|
| Each height in its own key range (as in commit e4401f9), 16 KiB blocks | 1,820 MB | 9.3 | 8.1 |
| Height 1 among its leaf pages, 4 KiB | 1,869 MB | 13.6 | 11.8 |
| The same, 8 KiB | 1,842 MB | 10.7 | 9.1 |
| The same, 16 KiB (chosen) | 1,821 MB | 9.2 | 7.3 |
| The same, 32 KiB | 1,823 MB | 8.4 | 5.6 |

Interleaving was expected to save a third of the reads, and saved 1% for writes and 10% for feeds. A rewritten parent moves to
another level than its leaf pages, and a dense range of parents caches better, which cancels most of the gain. This disk
serves about 60,000 random reads of 8 KiB a second and 32,000 of 32 KiB, so 8 and 16 KiB are about equal and 32 KiB is worse.

## Copies of the document in index entries

The two timeline indexes were rebuilt with a 32-byte hash in place of each long part. Then 3,000 timeline pages of the workload
were read, after 3,000 for warm-up, with a 70 MB cache: one scan, against one scan and 100 lookups by primary key.

| Entry holds | Disk per document | Loads per page | Block reads per page | Time, from the kernel's cache |
|---|---|---|---|---|
| The document and its pinned documents (chosen) | 185 B | 2.9 | 0.7 | 0.14 ms |
| Their hashes | 115 B | 20.8 | 17.3 | 0.87 ms |

The second row flatters itself, because it does not fetch the pinned authors. Copies cost 61% more disk and save 96% of the reads.

## The join index, with data on disk

| Schema | Disk | Loads per write | Per feed | Block reads per write | Per feed | Per feed and 8 writes | Proof median, mean |
|---|---|---|---|---|---|---|---|
| No join index | 1,543 MB | 4.5 | 100 | 3.7 | 48.7 | 78 | 86 KB, 89 KB |
| Embedded values | 1,550 MB | 7.1 | 30 | 6.9 | 14.6 | 70 | 53 KB, 45 KB |
| Pins, limit 4 | 1,753 MB | 8.6 | 20 | 8.3 | 7.0 | 74 | 12.9 KB, 18.7 KB |
| Pins, limit 16 | 1,821 MB | 9.4 | 22 | 9.2 | 7.3 | 81 | 6.4 KB, 13.8 KB |

The join index moves reads from feeds to writes, and at eight writes a feed the sum hardly changes. So the proof decides, and the
default stays at limit 16. A replica that serves few feeds pays for pins without using them.

## Where a write's loads go

Loads in 10 s of 2,000 writes/s at scale 0.05 with 610 MB of pages, before eviction favored inner pages:

| Tree | Entries changed | Leaf pages | Height 1 | Height 2 | Higher |
|---|---|---|---|---|---|
| `likes` | 17,935 | 16,444 | 14,094 | 11,574 | 1,863 |
| `likes/by_owner` | 17,935 | 11,382 | 11,859 | 11,514 | 1,657 |
| `likes/by_post` | 17,935 | 6,038 | 3,369 | 1,812 | 1,336 |
| `posts` and its two indexes | 50,500 | 43,118 | 25,978 | 13,741 | 953 |
| Accounts, profiles and the rest | 20,818 | 16,928 | 3,502 | 946 | 23 |

The estimate beforehand was 3.5 reads a write, and it was wrong twice. The 3,000 most active of 1.5 million users make only 18%
of the likes, and the cache turns over in 40,000 writes, so nearly every like misses. And an active user's likes form a subtree
with inner pages of their own, which are no hotter than its last leaf page. Leaf pages alone are 4.7 loads a write. A Merkle tree
cannot defer them as a plain LSM index does, because the block's root needs their hashes.

A load costs about 80 µs of CPU time here without the disk, four fifths of it inside Pebble's `Get`, spread over its block cache,
iterators and the copy from the kernel. A read from the virtual disk adds 40 to 100 µs.

## Cache policy

Scale 0.05, a cache of 700 MiB, 1,600 writes/s and 200 feeds/s, each change by itself:

| Change | Loads/s | Block reads/s | Process memory |
|---|---|---|---|
| LRU, an eighth for Pebble's block cache | 19,200 | 18,000 | 1,621 MB |
| A page's age halves with each height (kept) | 18,000 | 15,900 | 1,613 MB |
| It is quartered | 18,600 | 16,300 | 1,565 MB |
| A third for the block cache | 21,300 | 14,500 | 2,014 MB |
| A sixteenth, with the halving (kept) | 17,500 | 17,500 | 1,493 MB |

Each byte of block cache cost more than two bytes of process memory, outside the Go heap and its limit. The first capped runs were
killed for that. The kernel's cache holds the same blocks without that overhead, so the block cache is small, and the Go memory
limit is nine tenths of the setting.

## Checkpoints by ingestion

A checkpoint writes sorted tables and ingests them. A Pebble batch and a flush would have been as atomic, but a flush retries
forever on a full disk and never tells its caller. Ingestion returns the error. Pebble's manifest remained: a failed write to it
ends the process, which a fault run on a full file system showed. Those writes now wait for space.

## Purging

Compacting only the keys of a deleted document would miss copies. A pin that was dropped a minute earlier left the document in
an overwritten record of some other key. So a purge rewrites whole trees. Pebble's `Compact` also skips a lowest-level table that
nothing overlaps, although it may hold versions that a snapshot once retained, so a purge first puts a deletion into each table's range.

## Memory outside the Go heap

Over 30 minutes the process grew by 90 MB while two heap profiles, eight minutes apart, showed no growth. About 250 MB lay outside
the Go heap, for a block cache of 44 MB. Pebble allocates blocks with `malloc` from about 80 threads, each of which may get its own
glibc arena. With `MALLOC_ARENA_MAX=2`, the process had 1,333 MB after 75 s instead of 1,495 MB, at about the same latency.
The fix that followed is in [disk-reads.md](disk-reads.md#memory).

## Faults with a small cache

`faultcheck run --memory 128MiB --scale 0.5 --read-rate 50 --write-rate 200 --log-retention 5s` has about 570 MB of state and
60 MB of pages. Its 55 faults gave no wrong answer and lost no write. But 55 blocks took over 3 s to become visible, at most 5.1 s.
The ones that the report lists came while one of the three remaining voters was the only source of a state sync, on two processors.
Chunks were 8 MiB then, and now scale with the cache, to 1 MiB here. Six faults that cause state syncs then passed, with at most 2.1 s.
The machine's load differed between the runs, so this does not show that the chunk size was the cause.
