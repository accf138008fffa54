# A state store built for a Merkle tree

## Problem

Two billion documents and 128 GB are 64 bytes of memory a document. At that ratio the store over Pebble applied 6,000 writes/s
of the required 20,000, with 9 disk reads and 18 to 30 KB written for each ([disk-reads.md](disk-reads.md)). Leaves were so small that
their parents missed too, every load went through the levels of an LSM tree, and compaction kept an order that nothing needed.

The machine is a 32-vCPU AMD EPYC KVM guest. Its disk serves 93,000 direct reads a second of up to 8 KiB, in batches, and 1.3 GB/s in
sequence. Unless stated, a figure is from `large-app.json` at scale 0.05, 101.5 million documents, in a cgroup of 6,496 MB, and from one
run while other work kept 20 vCPUs and part of the disk busy. Checking a signature took 44 to 52 µs then, twice its usual time, so
compare counts and shares, not times.

## Choices made on paper

| Question | Chosen | Rejected, and why |
|---|---|---|
| Leaves of short entries | A bucket: the former parent page, with its leaf pages packed inside it | One large leaf format. The prover marks a page's nodes in one 64-bit word, and would have had to be rewritten |
| Redo | A cumulative delta for each leaf, which its parent links to | One logical redo file. A restart would have to load every changed leaf before it has a tree, 20 million at the full size, and a view for a state sync would need all of them written first. With deltas, each checkpoint is a complete tree |
| Live bytes of a segment | Measured by a sweep of the inner pages | Counters in the commit path. They must survive crashes and races with checkpoints, and the sweep costs 1% of the CPU time |
| Safety of cleaning | Every record of a segment is looked up by its first key | Trusting the sweep. It runs over many snapshots, and could miss a page that moves |
| Deletions in a delta | The leaf is written whole | Tombstones. A purge could then leave a taken-down key in a new segment |
| Eviction | A clock hand in key order | The former two passes over all pages for each sixteenth of the cache. In key order, evicted leaves share parents and are adjacent on disk |

Two races shaped the code. A checkpoint can give a leaf a new base just after a commit has copied the old one, so the cleaner
takes any leaf that a commit has reached as live. And a child's link can change while a checkpoint reads its parent, so the checkpoint
marks the parent before it reads, and the evictor clears the mark after it writes.

## What the pages look like

Scale 0.002, before compression. Leaves are smaller than the 3 KB that was assumed, because a crit-bit tree splits unevenly.

| Tree | Entries in a leaf | On disk | In memory | With S2 |
|---|--:|--:|--:|--:|
| `likes`, buckets | 85 | 2,274 B | 2,788 B | -21% |
| `likes/by_owner`, buckets | 69 | 2,334 B | 2,756 B | -26% |
| `posts` | 8.0 | 2,362 B | 3,411 B | 0% |
| `posts/by_owner` | 6.6 | 2,031 B | 2,925 B | -18% |
| Inner pages | 10 children | 530 B | 1,200 B | |

So the inner pages take 1.5 GB, not the 0.85 GB that was expected, and a third of the cache.

## Changes, in order

| Change | Its effect |
|---|---|
| The first build (8b27c82) | 8,500 writes/s beside 2,500 feeds/s, 3.0 reads and 10 KB a write, 225 B a document |
| S2 on whole leaves | 225 to 200.5 B a document, for 2 to 5 µs a leaf to write and up to 1.5 µs to read |
| The cleaner reads the deltas of a megabyte in batches | After a restart it had copied 0.1 KB a write, and the disk grew by 80 MB/s. Then it kept up |
| Slabs outside the Go heap | Collections fell from 60 to 5 in 10 s, and from 15% of the CPU time to under 1%. The runtime keeps 3% below its limit, which was most of the room for garbage |
| A checkpoint holds only older pages, tree by tree, instead of a pin | Not measured alone. With the previous row, the slabs stayed within their limit, which they had passed by 250 MB |
| Free lists by size class, without touching the slab | `takeBlocks` and its lock had taken 6% of the CPU time |
| A checkpoint after 8 s of work instead of 4 | Inner pages fell from 4.6 to 2.9 KB a write, while the rate also rose by 40%. A restart after `kill -9` at 14,000 writes/s took 21 s |
| Prefetch of the next blocks, a longer window, and no empty blocks between full ones ([block-pipeline.md](block-pipeline.md)) | Together from 10,000 to 14,000 writes/s, all that was offered. Execution had been 67% busy and waiting for rounds of reads |
| Execution waits for late certificates while the cache is over its limit | Two runs had been killed for memory. The likely cause is the pages that uncertified blocks retain; it was not caught in the act. No run has been killed since |
| Drained slabs stay resident | After five minutes, 5.1 instead of 2.2 GB of the cache had huge pages. The gain in time was hidden by a slower disk |
| Reads in units of 512 bytes | The mean read fell from 8.7 to 7.2 KB, with the cleaner's megabytes included |
| Three segments are cleaned at once | One at a time had fallen behind by 50 MB/s while a read took 2.3 ms |
| Reads are shed only above 1 s of lag | Read p99 fell from 3.6 s to 76 ms. A lag of 300 to 700 ms is normal with the data on disk, and had left 2 to 10 reads active |

## What failed

**A tier of records (b634b11 and af34482, removed in 5fe4d5b).** An idle page was replaced by its compressed record, at about 60% of its
size, and expanded on a visit. The estimate was 1.4 times the leaves and a fifth fewer reads, for 8% more CPU time. It never reached a steady state: the
replica was killed for memory in three runs of three. The hand converts one tree at a time, so hundreds of megabytes moved from large size classes
to small ones within seconds, and the freed blocks were scattered over all slabs. It needs an allocator that splits and joins blocks, or a log for the records.

**Draining many slabs at once.** Free blocks are spread evenly, so the emptiest slabs are still 80% full. Reclaiming 500 MB meant
moving 400 MB, which exists twice until the old snapshots expire, and withdrawing the free blocks, so every new page added a slab. An earlier rule
drained after every commit and took 7 to 20% of the CPU time. Now the pool hands out a larger block before it grows, and a pass drains a 128th of it.

**Reading under the commit lock.** The cleaner's last step assumed that its pages were still cached. With a cache of 48 MB they were
not, and it stopped execution for over a second. It now loads them first, with the evictor paused.

**The directory's own name was not synced.** The crash tests lost whole stores, on their first run.

## Where a write goes

At 14,000 writes/s and 1,750 feeds/s:

| Leaves loaded a write | | Bytes written a write | KB |
|---|--:|---|--:|
| Three indexes of posts | 1.0 | Inner pages | 2.9 |
| Three indexes of likes | 0.6 | Evicted leaves | 2.4 |
| Accounts, profiles, pins | 0.1 | Whole leaves of checkpoints | 1.3 |
| An eighth of a feed | 0.5 | Deltas | 0.3 |
| | | Copied by the cleaner | 2 to 5 |

Of the CPU time at 10,000 writes/s, the commit took 26%, feeds 15%, loads 14%, signatures 9%, the cleaner 7%, the evictor 7% and checkpoints 6%.

## The target was missed

On an idle machine at 9d81592, 20,000 offered writes/s gave 12,557, 14,106 and 16,261 acknowledged, against 6,071 to 7,968 for the store over Pebble
([storage.md](../docs/storage.md#measurements)). The first run executed 19,000 writes/s until the files reached 30 GB. Then the cleaner started, bytes written rose from 7 to 11 to 14 KB a write,
and the rate fell. Across all runs, the 30 s intervals with at most 2.55 reads a write executed about 19,000 writes/s or more, and those with about 3 or more executed 16,000 or fewer.
So the disk is the likely limit, and no profile was taken there. Up to a quarter of the executed writes were acknowledged too late for their calls: under this overload the queue is too long.

A run at 2e9fa25 offered 12,000 writes/s and 2,500 feeds/s for seven minutes, with 10 vCPUs for the replica, while test suites used the other vCPUs and the same disk. It held the rate
for four minutes, at 2.8 reads a write. Then reads rose to 3.4 a write and the rate fell to 9,200. In the five measured minutes, 3.3% of the calls failed and read p99 was 1.2 s.
Whether the other work or the age of the store caused the decline is unknown. Only a long run on an idle machine can tell.

## Not tried

| Option | Expected gain |
|---|---|
| Bodies apart from keys, counts and hashes | A model of the workload gives a third fewer reads and 40% fewer evicted bytes. Leaves of posts would hold three times the entries, which saves 600 MB of inner pages |
| Deltas of inner pages | About half of their 2.9 KB, and more at the full size, where few changes share a page. A preload would take two reads for each |
| Narrower slots and summaries, and no hashes for the entries of a leaf page | 5% and 8% more leaves in the cache |
| Choosing segments by age as well as by their live share | Fewer copied bytes. Today a young segment is cleaned although it would have emptied by itself |
| Warming the cache from the newest segments, in sequence | A restarted replica needs 5 to 8 reads a write for half a minute, which is more than the disk serves at 20,000 writes/s |
| Keeping a bucket's expanded groups across a commit, or storing their hashes | Expanding the viewer's likes is a tenth of a feed in memory |
