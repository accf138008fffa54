# The checkpoint of the node store

## Problem

The index of the [node store](node-store.md) is a stub for each leaf, with its delta, and inner nodes above those. It is always in memory, and a checkpoint must make one version of it durable while later
commits run. A replica checkpoints every 1 to 4 s under load, to keep its replay short. Random writes reach every part of the index in that time, but few of its stubs: 6,000 writes/s change an estimated 20,000 of 650,000 each second.
The page store rewrites its inner pages each time, which is 3 to 5 KB of each write.

## Design

| Piece | Content |
|---|---|
| Partition | A subtree of the index with at most 1,024 stubs. Neighbours are joined once they have half of that together. Only the stubs are stored; a load rebuilds the inner nodes and compares their hash with the partition's |
| Record | All stubs of a partition in order. Each is written out, or is part of a *run* that is copied from the result of the previous record, by ordinal |
| Chain | Up to 16 records of one partition, so a load is one batch. A full chain is *consolidated* to its first record and one with all changes since. It starts again once the later records have cost as much as the first |
| Summary | In memory, for each partition: a fingerprint, a segment and an ordinal in the first record for each stub, and a fingerprint for each inner node above at least 16 stubs. About 14 B a stub |
| State | The metadata, and each partition's id, digest, size and chain. It is part of the segments' manifest, whose replacement is the only commit point |

A checkpoint cuts each index where the previous one was cut, and keeps each partition whose hash is unchanged. For the others it walks the changed paths, and writes the unsaved leaves and one record, on up to five goroutines.
It then gives the new locations to the stubs, between two commits. `Open` loads all partitions in parallel. A view loads none: a stub stands for each.

## How it finds the changes

| Option | Verdict |
|---|---|
| The lists of added and removed stubs of each commit, as first planned | Not built. A checkpoint takes an older snapshot, so the lists would be kept by version, with copies of the labels, because the stubs are freed. Evictions and the cleaner would need lists too, and one missed entry would lose data |
| A mark or a version on each stub | It shows neither a deleted leaf nor a moved record |
| **Comparison with the previous checkpoint**: a partition by its hash, and a stub by a fingerprint of its hash | Chosen. Commits record nothing, and a deleted leaf is one that no run copies. It costs the summary |

The fingerprint has a secret seed, so that no client can make two collide. It omits the location and the delta, since any that lead to the same hash will do; [disk-write-cpu.md](disk-write-cpu.md) has the gain.
It is multilinear modulo 2^64, so two hashes whose four words agree in their low k bits collide with a probability of about 2^(k-63). Finding one such pair takes 2^(2k) hashes, so 2^64 of them buy a chance of 2^-31 (calculated).

## Which segments it removes

A partition with an unchanged hash is kept even if its stubs have moved in memory, or have changed and changed back. So the checkpoint and the memory can refer to different records, and the live bytes in memory cannot say what is safe.
Each partition therefore knows the segments of its leaves, and a segment is removed only if both hold:

1. No stub of the checkpoint's snapshot or of a later one refers to it. Without the version, a checkpoint of snapshot 1 removed a segment that only snapshot 2 needed; the random tests missed that mutation, so it has a test of its own.
2. The new state does not need it. A partition that needs a segment that meets the first condition is written again, which is also how the cleaner and a purge move partitions.

The purge first had a second phase that rewrote all partitions after the leaves, for the bytes of deleted documents in deltas and labels. No test failed without it: a delta names a deleted entry by its ordinal, and a label is a prefix of present keys. It was removed.

## Measurements

With 10 million documents, 3 vCPUs and 6,000 writes/s, the store wrote 1.1 to 1.5 KB a write in the first 30 s, leaves included, against 6.4 to 7.3 KB of the page store. Chains start empty, so that is not yet the steady state; after a minute of overload it was 2.6 KB.
A checkpoint took 0.16 s on average at 4,000 writes/s with 330,000 stubs, and 0.4 s under overload with 650,000. Checkpoints were 7% of the CPU time there.
The chain's own gain was not measured apart, because whole partitions were never built.

## A checkpoint that costs what has changed

The first version walked each changed partition whole, twice, and random writes change every partition. It also started a chain again after 16 records, so each checkpoint rewrote a 16th of the index.
Both grew with the index, and the snapshot was pinned meanwhile.

| Option | Verdict |
|---|---|
| A version in each inner node | Not built. The 64 bytes are full, and a moved record copies no path |
| Hashes of fixed groups of 16 stubs | Not built. The walk would still visit the 80 or so nodes above the groups of each partition |
| **Fingerprints of all nodes above 16 stubs or more** | Chosen. The walk stops at each one that it finds, and copies that part of the summary |
| A superset of the segments for each partition | Not built. Each segment that died would cause a walk of nearly all partitions. With the segment of each stub, a cleaned segment costs only its own leaves |
| Longer chains | Not built. The state and the reads of a restart grow with them |
| One log for all partitions, as first designed | Not built. It would be exactly proportional to the changes, but a view would need the whole log to load one partition |
| **Consolidation** | Chosen. The bytes for each change then grow with the square root of the index, not in proportion (calculated). Later records have their own stream, so their segments die whole |

`BenchmarkCheckpoint` with `-stubs 1000000 -benchtime 64x -cpu 4`, in memory. One run of each version, at the same time on a busy machine:

| Changed stubs a checkpoint | Time before; after | Bytes a change before; after |
|---|--:|--:|
| 1 in 400, about as at 2 billion documents | 177; 27 ms | 965; 177 |
| 1 in 50, about as at 100 million | 198; 98 ms | 222; 169 |

The time is mostly the walk's gain, and the bytes are the consolidation's alone. In a replica with 10 million documents the gain is small, because a checkpoint there finds a tenth of the stubs changed: 0.35 s at 4,000 writes/s before, 0.2 to 0.3 s at 6,000 after.

## Restart

One replica with 40 million documents, 3.2 million stubs, 2,400 MiB and 4 vCPUs took 8,000 writes/s and 600 feeds/s. It was killed every 25 s and started at once, while the load continued. Other work shared the disk.

| Variant | From the start until `/ready` | KB written a write | CPU µs a write |
|---|--:|--:|--:|
| Preload of the leaves that have a delta | 3.8; 4.3 s | 1.9 | 294 |
| **No preload** | 3.5; 3.8 s | 2.0; 2.4 | 268; 259 |
| No preload, and a checkpoint after each second of work | 4.2; 4.1; 3.1 s | 3.1; 3.2 | 320; 344 |

Of that, `Open` took 1.2 to 2.0 s. The only voter of a cluster then [waits 2 s](../docs/replication.md), and the replay fitted in that wait or outlasted it by 0.3 s.

- **The preload is gone.** It assumed that a delta marks a leaf in use, but under sustained writes nearly every leaf has one. It read 1 GB in key order for 4.6 s, and after an outage of some seconds the replay would have waited for it.
  Saving the locations of the cached leaves, as the design has it, was not built.
- **The schedule stays.** I expected more checkpoints to be nearly free now. They cost half as many bytes again, because each one logs the whole delta of a busy leaf, and the replay was not the limit.
- **`Open` is bound by the CPU**, at 0.9 µs a stub: 0.8 to 1.3 s alone on 4 vCPUs, and 3 to 5 s once while others saturated those and the disk. It reads 570 MB in 41,000 reads. Hashing takes 16%, the reads 16%, decoding 14% and page faults 8%.
  Four times the workers gave 0.7 to 1.2 s, so they were not kept. A chain is now applied to ordinals, and no longer to copies of the leaves; that was not measured alone.

**Extrapolation:** 100 million documents on 8 cores have 1.25 times the stubs for each core, so `Open` would take 1.5 to 2.5 s, and a single voter would serve after 4 to 5 s. That leaves no margin on the target of 5 s, and was not run.
At 2 billion documents `Open` would take about 20 s on 8 cores.

## The size of the index

With leaves of 128 entries a stub stands for 13 documents, and costs 192 B without a delta: 128 for itself and its label, and 64 for an inner node. That is 14.6 B a document, and the summary adds 1.
Blocks are whole cache lines, and the fixed part of a stub has 96 bytes. Dropping its 6 bytes of padding would save about 2.5%, and one line cannot hold a hash, a count, a sum, a location and a link. So the stub stays, and the size of a leaf is the lever.

## Open

- A changed partition's summary is copied whole, and `MeasureSegments` passes over all stubs. Both are sequential, at a few nanoseconds a stub.
- A record repeats a changed stub's whole delta. Logging only the edit should save a large part of the bytes; it was not tried.
- The state lists every partition, and is rewritten whole: about 70 bytes and 8 for each record, or 10 to 20 MB at 2 billion documents (calculated).
- The summaries are on the Go heap, outside the cache's accounts.
- A point read of a view loads its whole partition.
