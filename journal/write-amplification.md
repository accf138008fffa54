# Bytes written for each write

## Problem

With all data in memory (scale 0.005, 20,000 writes/s offered), a write cost 158 µs in the first 10 s and about 500 µs after a minute. Checkpoints wrote 2.2 KB
for each write and compactions 10 to 30 KB, at 125 MB per CPU second. It fed back: a checkpoint follows 4 s of execution, so
slower execution meant more checkpoints for each write. Four concurrent compactions also took the disk to 1.8 times the state.

The machine is 6 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest, with other work on the rest. Byte counts are reliable, and each is one run.

## Checkpoints

Three quarters of the bytes were leaf pages of the three indexes of posts. An entry there takes about 750 bytes with its pins.

| Cause | Change | Bytes per write, before | After |
|---|---|--:|--:|
| A new like count stored the whole entry | A delta marks the long parts as kept, unless one is new | 730 | 170 |
| A split stored both pages, although one often holds exactly the old entries; a page was stored whole if half its items had changed | The part with the old id keeps its record; bytes decide | 860 | 390 |
| All trees | | 2,200 | 1,150 |

The age of an entry's long parts fits in a field of its slot that only inner pages used. Comparing with the saved page at checkpoint
time would have needed no field, but would have kept that page in memory.

With data on disk, inner pages were three quarters of the bytes, because all were written whole to spare later reads. The record cache
([disk-reads.md](disk-reads.md)) holds height 2 and above, so now only height 1 is. That and the two changes above took a write from 6 to 9 KB down to 3.2 KB.

## Compaction

| In a profile of 10.4 s of compaction | Time | Change |
|---|--:|---|
| Compression, which saves about a tenth on this data | 2.3 s | Only in the lowest level |
| Merging deltas, with two allocations for each, and the collector's barriers | 2.8 s | Pooled buffers |
| Bloom filters of the lowest level, which Pebble never reads | small | None are written |

The base level was 32 MB, less than one checkpoint, so every byte passed through one more level. It is now a quarter of the cache, up to 512 MB.
Compactions use at most a third of the processors. A checkpoint waits up to 2 s while more than 16 earlier ones are not compacted.

These changes were measured together, at 12,000 writes/s for 75 s:

| | Checkpoints, KB per write | Compaction, KB per write in each 20 s | Largest disk use of a 2.0 GB store |
|---|--:|--:|--:|
| Before | 2.0 to 2.9 | 7.3, 5.1, 17.2 | 3.4 GB |
| After | 1.1 to 1.5 | 0, 0.9, 4.1 | 2.8 GB |

The second run had not reached its steady state, so its compaction is understated. It also had page recycling, so its CPU time says nothing about these changes.

Not tried: compacting each key range straight into the lowest level once its deltas reach half its size. By my estimate that writes a third less, but it
needs a compaction picker of our own. Pebble's value separation does not apply to merge operands.
