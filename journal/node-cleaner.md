# The steady state of the node store's cleaner

## Problem

No run of the [node store](node-store.md) had been long enough to clean leaves: the cleaner had copied 6 MB in all. The targets under sustained writes are 350 B on disk for each document, and 4.5 KB written for each write.
The page store had a known issue that its files grew by more than half.

## Design

The cleaner knows the live bytes of each segment exactly. Once the dead bytes exceed 35% of the live ones, it selects segments by the bytes that they free for each one copied, times their age.
A sweep of the indexes finds their leaves, and rewrites them with their deltas merged. The next checkpoint logs the new locations, writes the partitions that those segments held, and removes them.

## Measurements

`benchmarks/disk.sh` with `large-app.json` at scale 0.005, which starts with 9.7 million documents, and 400 feeds/s. The replica had 3 vCPUs. Other work shared the disk and the sibling threads, at load averages of 15 to 45. Each row is one run.

| `memory`, writes/s, duration | Documents at the end | Disk, B a document | KB a write once the disk is level | Of those, copied by the cleaner |
|---|--:|--:|--:|--:|
| 900 MiB, 4,000, 330 s. Before leaf records had hashes, and before [consolidation](index-log.md) | 11.0 million | 282 at the end | 1.8 to 2.8 | None at 220 s |
| 900 MiB, 6,000, 300 s. **Overloaded from second 160** | 11.0 million | 305 at the end | 3.4 to **4.7** | 0 to 0.9 |
| The same directory with 1,400 MiB, 8,000, 360 s | 13.5 million | 318 at the end | 2.0 to 4.0 | 0.2 to 1.4 |
| 1,400 MiB, 8,000, 600 s | 14.2 million | 307 at the end, and about 330 at the peaks | 2.4 to 3.6 | 0.2 to 1.2 |

A state of 40 million documents had 312 B for each after 2 million writes. A load leaves about 220.

- **The disk follows the documents** from second 120 of the last run, which wrote three times the final size of its files.
- **The first garbage is the index log.** The disk levels off a minute or more before the cleaner copies a leaf, because segments of partitions are nearly empty and so are selected first. I had expected leaves.
- **Reads.** The cleaner copies about 0.8 KB for each write. That is about 0.3 reads (calculated, for records of 2.5 KB). All reads rose from 1.8 to 2.5 a write in the last run, while the documents also grew by a third.
- **Stalls are not ruled out.** The third run was at most 0.8 s without a new height, but its write p99 was 2.4 s. The last was once 2.9 s without one, had a read p99 of 2.5 s, and failed 597 of 5 million calls.
  Its only interval below the offered rate came before any cleaning, and the cleaner's back pressure delays no read, so I suspect the shared machine. That needs a run on an idle one.
- The overload of the second run began before any leaf was copied. It is the [small cache](node-store.md#measurements), with 13 reads a write, and it doubles the checkpoints.

## Changes

`TestWritesGrowTheDiskByAtMostHalf` is the test of the known issue, on the node store. It checkpoints only when the store asks for that.

| Live bytes of one pass; files that may wait for a checkpoint | Peak over the loaded size | MB written |
|---|--:|--:|
| A 16th of the disk; an 8th, as in the page store | 1.509 | 133.7 |
| A 16th; a 32nd | 1.412 | 134.5 |
| **A 32nd; a 32nd** | 1.401 | 133.7 |
| A 32nd; a 64th | 1.399 | 133.7 |

The ratio of 35% stays. With 220 B of leaves and about 20 of index log for each document, 45% would reach the limit of 350 B before any pass had copied a record (calculated).

## Open

- The cleaner reads live records by key, in batches, and not the selected segments in sequence. Sequential reads would need far fewer operations, and a search of the index for each record.
- Each pass sweeps all stubs of the trees in its segments.

## The ratio after the parity of the index

With parity for the index, `TestWritesGrowTheDiskByAtMostHalf` exceeded its limit of 1.5 in some runs. Six runs of each:

| Option | Peak over the loaded size | MiB written |
|---|--:|--:|
| Unchanged | 1.483 to 1.507 | 111 |
| A checkpoint at half as many waiting bytes | 1.491 to 1.497 | 111 |
| Passes of half the size | 1.468 to 1.489 | 114 |
| **A ratio of 32%** | 1.456 to 1.475 | 116 |
