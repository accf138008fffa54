# The cleaner's back pressure

## Problem

A pass of the [cleaner](node-cleaner.md) gave all other writers a fixed allowance, as little as a sixteenth of the limit of garbage. Above it, commits waited until the pass ended.
A checkpoint used up the allowance, although no wait of a commit slows a checkpoint. On a disk of 125 MB/s, that [stopped all heights](bugs/cleaner-held-commits-during-a-checkpoint.md) for 5 to 6 s.

## Design

The segment table counts the records that replaced stubs leave dead. In a pass, commits may make as much of that garbage as brings it to 1.5 times its limit,
plus half of what the pass frees, in proportion to the progress of the pass. So a commit waits for the disk time that the previous one has cost, and flow control sees that as execution time.

## Options

| Option | Result |
|---|---|
| No back pressure | At most 0.21 s without a height in that test, and no bound on the files. Rejected |
| Raise the allowance after each step | Not built. A step copies 16 MiB, which is 6,400 records of 2.5 KB, or over 2 s at 3,000 operations/s (calculated) |
| Let one commit pass after each step | Not built. The wait would not depend on the size of the block, so larger blocks would escape it |
| Count only copied bytes as progress | Not built. A sweep may pass most stubs before it finds a selected leaf, and commits would wait for that |
| **Count each copied record and each passed stub** | Chosen |

A pass that meets damage ends its back pressure, because it may then wait for bad sectors or peers.

## Measurements

One voter with 1 GiB and 1.1 GB of documents of 36 KB, 400 overwrites a second, on a FUSE disk of 125 MB/s.

| | Longest time without a height, s | Failed writes |
|---|--:|--:|
| Before, three runs that each ended at the first long gap | 4.9; 5.2; 6.0 | 494 to 585 |
| After, one run of 140 s | 0.12 | 0 |

The write capacity, with the fixes for [long records](bugs/cleaner-overcounted-long-records.md) and [free space](bugs/cleaner-ignored-the-free-space.md): `benchmarks/disk.sh` at scale 0.001 with 400 MiB,
3 vCPUs, 100 feeds/s and 12,000 writes/s offered, for 30 s after the warm-up. The runs alternated, on a machine with a load average of 36 to 61, so they can show only a large loss.

| | Writes/s | KB written a write |
|---|--:|--:|
| Before | 5,900; 8,900; 7,700 | 2.6; 3.0; 2.9 |
| After | 8,400; 9,800; 7,700 | 2.9; 2.7; 2.5 |

With the later changes too, up to [the ratio of 32%](node-cleaner.md#the-ratio-after-the-parity-of-the-index), 24 s after the warm-up gave 4,400, 4,500 and 4,000 writes/s before, and 7,400, 3,400 and 4,500 after.
The load average was 46 to 84, and the noise exceeds any difference. An idle machine has to repeat both comparisons.

A commit holds `writerMutex`, for which the cleaner waits, while half of its leaves load. One run had both: 1.5 million documents of 400 B in 512 MiB, on ext4, with 23,000 random overwrites a second for 60 s.
It loaded 1.2 million leaves and cleaned 827 MB. No call failed, and the longest time without a receipt was 0.3 s. The files grew from 0.8 to 1.26 GB, so a longer run has to show their bound.

The gaps under inserts alone had [another cause](bugs/checkpoint-of-inserts-held-commits.md).

## Open

- No run limited the disk's operations a second, or had a purge or a backup beside the cleaner.
- Nothing slows commits while emptied segments wait for a checkpoint.

## A basic cloud disk, with a purge and a backup

One voter with 512 MiB had its state and its log on a FUSE file system with one queue of 125 MB/s and 3,000 operations/s. Each write replaced 4 random documents, beside 50 reads a second.
100 documents were taken down and purged, and `backup` wrote the whole state to another disk. Each row is one run on 3 shared cores. The capacity is that of a closed loop over 40 s. No answer was compared with a model.

| Documents | Capacity, writes/s | Offered | Time | Checkpoints; cleaned | Purge; backup | Longest time without a height | Failed calls |
|---|--:|--:|--:|---|---|--:|--:|
| 400,000 of 1.5 KB | 530 | 265 | 200 s | 57; 650 MB | 4.1 s; 70 s | 1.3 s | 0 |
| 15,000 of 36 KB | 50 | 25 | 130 s | 15; 860 MB | 1.4 s; 16 s | 0.5 s | 0 |
| The same | 50 | 55 | 130 s | 24; 1,560 MB | 4.7 s; 34 s | 0.4 s | 613 writes, and no read |

Nothing had to change. The disk bounded the first capacity. The second took only 47 MB/s, and was probably the limit of a block's bytes, which follows `memory`.
