# Reading the releases' stores without their engine

## Problem

The first migration to the [node store](node-store.md) opened the old directory with `pagestore`, and scanned a view of each tree. So that engine, about 7,000 lines with its cache, cleaner and prover, could never be deleted.
A directory of cc41a0b was rewritten twice, first as pages. Each tree was one goroutine, so the largest tree set the duration: 6.6 s for 2 million documents. The tests wrote their old data with the current `pagestore`, and never with a release.

## Options

| Option | Verdict |
|---|---|
| Keep the read path of `pagestore` | Rejected on paper. A load there builds pages in memory and hashes them, which needs the layout, the packer and the allocator |
| Migrate through a backup that the old binary writes | Rejected. It needs a third copy, and loses the log that is left to replay |
| Scan the segments in file order | Rejected. Only the inner pages say which records are live, and the entries would need a sort |
| **Descend the inner pages, and decode leaves to entries** | Chosen: `formatv2`, 340 lines. bbfbd88 and 57db603 have the same records |

The reader checks checksums and the form of each record, and no hash of a page. The new store hashes every entry anyway, and its root is compared with the recorded one before anything is deleted.
A bucket stores the hashes of long parts beside their bytes. The reader drops those and hashes the bytes again, or the root would not cover them.

Each tree is cut at its inner pages into subtrees of the size of a chunk. Workers copy those in any order, with batches of 32 reads, through the code that imports chunks (`runWriter`).
So one tree uses all cores, and the memory is 16 MiB for each worker at any size. Format 1 keeps one worker for each tree, and now goes straight to the new format.

## Evidence

- The fixtures in `nodestore/testdata` were written by the store packages of the three releases, with small pages. They reach every line of the reader but its error paths.
- Until 8fc98aa, which still has `pagestore`, half of the crashes of the differential test continued from a migration of its files.
- With the release binaries, a directory of 1.9 million documents took 8 s of writes, a backup and `kill -9`. The current binary was killed during its migration, and started again.
  For each release it then replayed the log, served, passed `check` and restored the backup. The old binary exited with `format version is 4, expected 1` or `3`.

| From | Migration | Peak memory, of 600 MiB | Disk before; after |
|---|--:|--:|--:|
| cc41a0b | 1.1 s | 206 MiB | 398 MB; 400 MB |
| bbfbd88 | 2.1 s | 317 MiB | 384 MB; 403 MB |
| 57db603 | 2.6 s | 316 MiB | 385 MB; 403 MB |

One run each, on 15 vCPUs that other work shared, at load averages of 15 to 30. The 6.6 s above had 3 vCPUs, so the gain of the parallel copy was not measured by itself.
Leaf records have gained hashes since, and a state takes about a seventh more.

## The successor of the differential test

| Test | Oracle | Covers |
|---|---|---|
| `TestSimulationMatchesTheReference` | The reference trie | Roots, results and proofs under random limits, checkpoints, evictions, cleaning, crashes and transfers |
| `TestGoldenDigests` | Digests that `pagestore` recorded | What the reference lacks: packed bodies, spans and chunks |

The digests depend on the random input of `storetest`. A change of that input needs a commit that still has `pagestore`, to record them again.
