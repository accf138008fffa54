# Incremental backups and archived blocks

## Problem

Each `backup` wrote the whole state, and verified it by a trial restore that needed as much space again. Writes after the last one were lost. The target was a second backup of under 25% after 1% of the
documents changed, or 5% as blocks, with no scratch copy, and no bytes of an earlier takedown in it.

## What a snapshot stores

Only the chosen option was built.

| Option | Verdict |
|---|---|
| Copy the store's new segments | They follow the store's write amplification and its cleaner, hold records that await a purge, tie the backup to one replica's files and format, and cannot be checked against the root without opening them |
| Content-addressed leaves | A change of 1% of the entries touches 1 − 0.99ⁿ of the leaves: 27% at 32 entries, 47% at 64 |
| Only blocks after one full backup | The log does not last from one daily run to the next, a restore would execute every write since, and blocks keep taken-down bytes |
| **The chunks of a state sync, as differences by entry** | Chosen. The replica already answers a request with fingerprints of known entries by runs that refer to them, so the archive stores that answer as it is |

The unit is a subtree of the manifest, not a chunk. Chunks are greedy groups, whose bounds all move when one subtree grows. Two subtrees are nested or disjoint, so a new one takes the largest old one that it overlaps as its base.

The writer reads the base to compute the fingerprints. A stored list of them would avoid that read, but the writer could then not hash the result, and a collision, in about one chunk of 30,000, would be found only by a restore.

## Takedowns

A chain keeps replaced entries, also in a subtree that the takedown itself does not change: a deleted quote leaves its pinned copy there. So the writer applies the purge's own scope and fingerprints to every entry of a chain, and restarts the
chains with a match. A fingerprinter understands one schema, so a schema change restarts all chains.

| Finding the takedowns after a restored height | Verdict |
|---|---|
| Parse the later blocks | A block also has rejected takedowns, so anybody could remove any document from a restore |
| Have the replica list them with the blocks | No certificate covers the list |
| **Restore the newest state first, and read its tombstones** | Chosen. It doubles the time of such a restore. A drop deletes its collection's tombstones, so the states before schema changes are read too |

A tombstone has only the hash of its key, so the restore scans the keys of the affected collections.

## Concurrency without a lock

A lock in S3 needs an expiry, and a paused holder outlives it. Instead, the index of snapshot N+1 is created only if absent, and layers carry their snapshot's number, so pruning can tell the remains of a dead writer from the work of a live one.
Blocks were first to be named by their first height and created only if absent, to exclude a second writer. But two writers that start from different snapshots overlap anyway. With both heights in the name, overlaps are harmless, and a second writer is redundancy.

## A height without a certificate

A replica keeps only its newest certificates, so the archive has one for each interval. Headers form a hash chain, which lets a later certificate cover an earlier header, but only after the blocks between them have executed.
Executing on and going back would need the store to hold two checkpoints. The restore runs twice instead, and shares the first run with the search for takedowns.

## Results

[The last section](#the-sizes) has the sizes. After 1% of the documents changed, a snapshot wrote 5% of the first at both sizes, and the blocks were 1.2% of it.

**The bytes that a snapshot reads follow the change only while it is small.** One change touches a subtree of up to 8 MiB in each of its trees, which was 6 to 15 MB of reads, so 1,000 scattered ones read nearly all of 10 million documents. Finer units would need a stored digest for each
group of leaves and ranged reads, and would still read everything at 1%. That was not built. A takedown likewise rewrites whole subtrees, about 3 to 5 MB each.

CPU seconds of the command, with wall seconds in parentheses. Each is one run on 19 vCPUs of an Intel Xeon at a load average near 100, so the wall times say little.

| | 865,000 documents | 9.9 million documents |
|---|--:|--:|
| `backup` to a file | 3.7 (2.3) | 40 (35) |
| First snapshot, which also compresses | 8.7 (3.7) | 96 (52) |
| Snapshot after 10 changes | 2.8 (1.1) | 5.2 (2.0) |
| Snapshot after 1% changed | 4.6 (2.2) | 48 (23) |
| `archive blocks` after 1% changed | 0.1 (0.1) | 0.5 (0.6) |
| Restore of the newest snapshot | 6.2 (2.3) | 76 (23) |
| Restore to a height without a certificate near the end of the 1%, before a later snapshot with takedowns: three runs | 23 (9.5) | 283 (114) |

## The S3 library

minio-go adds 1.6 MB to a binary of 43.6 MB, and eleven modules. Only `cmd/proofjoin` and the tools import it, and CI checks that the Go SDK does not. Amazon's SDK was not tried.
The tests use SeaweedFS, which installs in seconds, where the Versity gateway has to be compiled. The gateway passed one run by hand, with killed and concurrent writers.

## The sizes

One run each on `workloads/realistic-text.json` at the scales 0.0005 and 0.005, with one replica of 4 GiB and all files in tmpfs. The changes are to uniformly chosen documents, one in each write: edits of posts and profiles, and deletes of likes.
Sizes are those that the commands print.

| | 865,000 documents | 9.9 million documents |
|---|--:|--:|
| `backup` to a file, which is not compressed | 197 MB | 2,064 MB |
| First snapshot | 92 MB | 1.0 GB |
| Snapshot without a change: written, read | 15 kB, 0 | 111 kB, 0 |
| Snapshot after 10 changes: written, read | 45 kB, 59 MB | 151 kB, 146 MB |
| Snapshot after 1,000 changes: written, read | 1.1 MB, 90 MB | 2.8 MB, 983 MB |
| Snapshot after 1% changed: written, read | 5.0 MB, 91 MB | 51 MB, 998 MB |
| Snapshot after 10 takedowns that follow those: written, read | 28 MB, 71 MB | 49 MB, 724 MB |
| Blocks of 1,000 changes | 124 kB | 119 kB |
| Blocks of the 1% | 1.0 MB | 12 MB |
| Peak memory of a snapshot | 333 MiB | 413 MiB |
