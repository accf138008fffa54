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

## From 16,000 to 26,000 writes/s

At 9d81592, an idle machine acknowledged 12,557, 14,106 and 16,261 of 20,000 offered writes/s, against 6,071 to 7,968 for the store over Pebble. The guess was that
the disk was saturated. It was idle a third of the time. Execution traces (`go tool trace -pprof=sync`) showed where each stage waited, which CPU profiles had not.
The rates in this table are from a busy machine, whose disk served 72,000 to 78,000 reads a second, one run each.

| Finding | Change | Its own effect |
|---|---|---|
| A new post or like has a later timestamp than every key of its leaf, so the prefetch ruled the leaf out. The commit then read it alone, in one of its six worker slots | The prefetch routes keys as the commit does | The commit fell from 98% to 45% busy. The rate stayed at 14,000, because of the next rows |
| Under overload a block had 8,000 writes, and its prefetch alternated between one processor and the disk for 500 ms | Prefetches of 512 writes, six at once | With the next row's reserve, 14,400 to 16,800 writes/s, and root age from 3.6 to 0.6 s |
| The reserve for old snapshots was a sixth of the cache. With `memory` of 1,400 MiB, commits waited for space three quarters of the time, and the evictor spent two thirds of its time draining slabs | The reserve follows the recent peak, and the clock hand drains slabs as it passes | Not measured alone |
| Five *batches* could be in progress for all of execution. Most held a few reads, and the intake's single account lookups queued among them | The limits count reads. Prefetches, commits and clients each have their own | 16,800 to 17,800 writes/s, and 19,800 before cleaning started |
| The SDK queued its writes until they timed out, so the leader never refused them | See [write-backpressure.md](write-backpressure.md) | Timeouts fell from over 10% of the calls to under 0.1% in most runs |
| After a restart, the cleaner could not see the bases of the deltas on disk. It took live segments for empty, and for 20 s a write cost 15 reads and 29 KB | The preload reads those leaves, which were the cache's changed ones, before the cleaner starts | The worst 5 s have 6 reads and 14 KB |
| With 20 B a document, the cleaner's sweep read every inner page, which took minutes | It reads a sample, on eight goroutines | The disk stopped growing for 40 s, but had 31 GB after three minutes, and nothing was copied yet. Not solved |

Deeper queues (eight prefetches, 224 reads) gave nothing and took more heap. Choosing segments by age as well as by their live share made no visible difference
in four minutes: 3 to 6 KB are copied for each write either way. It stays, because it is one line and the theory favors it over hours.

This disk's costs add up. A read takes 13 µs, and a kilobyte read or written in sequence 0.8 µs. A write's 2.2 reads and 11 KB, which the cleaner reads once
more, are 46 µs on the busy machine, and the idle one is a fifth faster. So 26,000 writes/s are the disk's limit.

## Eviction policy

A trace of a sixteenth of the pages, over 225 s at 12,000 writes/s, was replayed against other policies, with 2.9 GB for leaves. The model of the former policy was within 10% of the replica.

| Policy | Misses a second |
|---|--:|
| Least recently used | 31,400 |
| Clock, with a credit of up to 4 revolutions (before) | 28,700 |
| Clock, 4 revolutions for each repeated use | 26,600 |
| **Clock, with the credit in inverse proportion to the size** | **25,500** |
| The same, with a history of evicted pages | 25,400 |
| Decayed use counts for every page ever seen, over its size | 24,600 |
| The same, and cold inner pages are evicted too | 23,800 |
| The chosen one with 3.6 GB | 23,000 |

The replica went from 2.55 to 2.25 reads a write. The hand turns twice as often, which costs 3% of the CPU time. Misses fall with the 0.6th power of the memory.

## Bodies apart

b52861a, removed in 544c028. Each long entry was a record by itself, in index order after a load. The lowest inner pages held the keys, counts and hashes, were evicted
like leaves, and let a commit replace an entry without reading it. Scale 0.01 with the same share of cache, 4,000 writes/s and 500 feeds/s, no cleaning, the last two intervals of 20 s:

| | Bodies in the leaf | Apart |
|---|--:|--:|
| Reads a write, `large-app.json` | 2.5, 2.4 | 6.2, 5.1 |
| Reads a write, `large-app-cold.json` | 3.6, 3.5 | 8.6, 8.2 |
| Read p99, ms: usual; cold | 6.6; 9.0 | 12.9; 20.9 |
| Cores: usual; cold | 1.8; 2.2 | 2.8; 3.3 |
| Disk after the load | 3.9 GB | 4.9 GB |

The model had promised a third fewer reads. It assumed 60 bytes an entry for keys and hashes, where these pages take 130, and bodies that stay in runs. Here a like
moves its post out of the run, and a lookup needs two dependent reads. A denser form would be a second page format throughout the prover and the commit, and must make up a factor of two first.

## Still open

- With 20 B a document the replica was killed for memory in two runs. In a repeat of the first, slabs of preloaded inner pages could not hold leaves, and the pool passed its limit by 9%. The preload now stops
  earlier. The second kill came after that change, and its cause is unknown.
- Under a write overload with cold reads, read p99 is 2 to 4 s. No trace was taken there.
- `old-pages.json` and `many-quotes.json` write 25 KB a write once cleaning starts. Pins are stored in every entry; storing each once in a record has not been tried.
- A load of 200 million documents ran out of disk at 96%, with 74 GB free or less, because it sorts beside the state.

## What would not close the gaps

These are estimates from the figures above, and none was built. The gaps are 2.2 reads and more against 2, and 10 to 13 KB against 8.

| Option | At most |
|---|---|
| Deltas of inner pages | Half of their 3 to 5 KB. Leaves and the cleaner alone write more than 8 KB. A page would also have to know which links differ from its base, while the evictor and the cleaner change them |
| Narrower slots, and no hashes for the entries of a leaf | 13% more leaves, so 7% fewer reads, for more hashing in each feed |
| A checkpoint that holds only unsaved pages | 300 MB more cache, so 6% fewer reads |
| Keeping evicted records in memory, at their disk size | 4% fewer reads. They are the pages least likely to be used |
| Not reading the segments that are nearly dead | 8% of the disk's time. The sweep would have to be exact, and a missed link would lose data |
| More garbage on disk | The 8 KB, but not within 300 B a document |
