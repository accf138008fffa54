# The checkpoint of the node store

## Problem

The index of the [node store](node-store.md) is a stub for each leaf, with its delta, and inner nodes above those. It is always in memory, and a checkpoint must make one version of it durable while later
commits run. A replica checkpoints every 1 to 4 s under load, to keep its replay short. Random writes reach every part of the index in that time, but few of its stubs: 6,000 writes/s change an estimated 20,000 of 650,000 each second.
The page store rewrites its inner pages each time, which is 3 to 5 KB of each write.

## Design

| Piece | Content |
|---|---|
| Partition | A largest subtree of the index with at most 1,024 stubs. Only the stubs are stored; a load rebuilds the inner nodes and compares their hash with the partition's |
| Record | All stubs of a partition in order. Each is written out, or is part of a *run* that is copied from the result of the previous record, by ordinal |
| Chain | Up to 16 records of one partition. It starts again once the later records would outweigh the first, so a load reads at most twice the partition, in one batch |
| State | The metadata, and each partition's id, digest, size and chain. It is part of the segments' manifest, whose replacement is the only commit point |

A checkpoint cuts each index into partitions, and stops at each node whose hash is that of a partition of the previous checkpoint. For the others it writes the unsaved leaves and one record, on up to five goroutines.
It then gives the new locations to the stubs, between two commits. `Open` loads all partitions in parallel. A view loads none: a stub stands for each.

## How it finds the changes

| Option | Verdict |
|---|---|
| The lists of added and removed stubs of each commit, as first planned | Not built. A checkpoint takes an older snapshot, so the lists would be kept by version, with copies of the labels, because the stubs are freed. Evictions and the cleaner would need lists too, and one missed entry would lose data |
| A mark or a version on each stub | It shows neither a deleted leaf nor a moved record |
| **Comparison with the previous checkpoint**: a partition by its hash, and a stub by a fingerprint of its hash and location | Chosen. Commits record nothing, and a deleted leaf is one that no run copies. It costs 8 bytes a stub, and a walk over each changed partition |

The fingerprint has a secret seed, so that no client can make two collide. It omits the delta, since any delta from the same record to the same hash will do.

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

## Open

- **The walk is in proportion to the index**, since random writes change every partition: roughly 0.5 µs a stub. At 2 billion documents that would be 10 s or more on four cores (extrapolated).
- **The snapshot is pinned during that walk**, so nothing that later commits and evictions retire is freed, and commits wait once that fills the reserve. The page store frees those pages by their version, which nodes do not have.
  Both would end if the walk skipped unchanged subtrees inside a partition, for example by keeping the hashes of subtrees of about 16 stubs with the fingerprints.
- The state lists every partition, and is rewritten whole: about 70 bytes and 8 for each record, or 10 to 20 MB at that size (calculated).
- A point read of a view loads its whole partition.
