# The CPU of a write from disk

## Problem

The [baseline command](store-comparison.md#method) took 5.3 cores while it held its load, and the target is 2.5. The aim here was to halve the part that loads, commits and saves the writes.

**That was missed. The changes below save about a tenth of a replica's CPU time**, as the sum of their own gains. No part is far from what its design allows on this machine, and the largest is a fifth.

## Method

A 32-vCPU Ice Lake guest at 2.8 GHz, whose other cores ran builds and tests, and whose disk was shared. One build's CPU time varied by a fifth between consecutive runs. So **two replicas run at the same time**
on the same 8 cores, each with `large-app.json` at scale 0.02 and 2,400 MiB, its own loopback network and about a third of the baseline's load. Both then meet the same contention, and parts that are equal in both differ by about 2% of the whole.
Each figure is one such pair, from profiles of 12 s, unless noted. No run reached the steady state of cleaning.

## Where the time goes

One replica offered the baseline's load, in two runs at different times:

| Share of the CPU time | 8fc98aa, at 9,500 writes/s | b63de2c, at 17,000 | What bounds it |
|---|--:|--:|---|
| Feeds and requests, with their loads | 33% | 26% | |
| All loads | 24% | 28% | |
| of which reads | 8% | 9% | About 9 µs in `io_submit`. A quarter of that is the exits to the hypervisor, and another the block layer's scheduler |
| of which decoding | 14% | 18% | About 20 µs: 15 to 60 hashes, and cold memory for the record and the result |
| The commit | 13% | 17% | About 170 node hashes a write, which take 8.5 µs of its 60. Each also misses the cache for the old node, its sibling and the new one |
| The evictor | 8% | 8% | Three or more visits of each cached leaf |
| Checkpoints | 9% | 4% | |
| Signatures | 3% | 3% | 16 µs, in rounds of 1, 8 and about 60 |
| The collector's marking | 2% | 3% | |

A fifth of all samples are at prefetch instructions, copies and the first loads of headers. The guest's TLB holds 4 KiB pages, so each miss also walks two page tables.

## Each change's own gain

| Change | Gain |
|---|---|
| A checkpoint finds an unchanged node in a hash table, in place of a linear search, and an unchanged stub by its hash alone, which is in its first cache line | `BenchmarkCheckpoint` with 1 in 50 of a million stubs: 143 and 117 ms before, 80 and 73 after. **None in a replica**, whose schedule follows a checkpoint's duration, and so made more of them |
| A checkpoint after six times its duration in work, not four. The replay is then about as long as before | With eight times, checkpoints took 1.21 s against 1.64, of 27.8. That left [no margin](#restart) for a restart, and six gains less |
| [Loading one path](path-loads.md) | 2% |
| A lookup reads a pruned leaf at once, and starts any other search at its stub, not at the root again | The commit's prefetch took 0.95 s against 1.21, of 27.8 |
| The hash scheduler of a load belongs to its decoder, which is warm | Paths took 1.70 s against 1.95 in the same pair. That repaired a loss of the first version of paths |
| A goroutine that will prove or load grows its stack once, while that is empty | Growing stacks took 0.35 s against 0.96, of 42.1 |
| The evictor prefetches the stubs and leaves that it retires | That step took 0.40 s against 0.73, in the same pair |
| Each tree keeps its commit's buffers, and the evictor its list. A pool lost them to each collection | 4.8 GB allocated against 5.6, in the same pair, although that build made more checkpoints |
| After a join of free blocks that frees no chunk, a heap above its limit waits longer for the next | No pair reached that state. In two single runs under overload, joins took 1.3 s of 73 before and 0.2 of 72 after, and with the reused buffers the collector's marking 2.3 and 1.1 |
| A multilinear hash for the checkpoint's fingerprints | Not measured. `maphash` had taken a seventh of a checkpoint |

The sum was not confirmed at the full load. The baseline command, cut to 67 s, gave 408 feeds per CPU second at 16,200 writes/s with b63de2c, and 416 at 15,400 with 5ff8e3c, while the machine's load average was over 100.
Both took 6 cores. 8fc98aa gave 453 at only 9,500 writes/s, so under overload that figure rewards a replica for refusing writes.

## What was not worth it

| Option | Result |
|---|---|
| Profile-guided optimization | 2% by the process's CPU time, nearly all in feeds. It takes 4 CPU minutes for each clean build, and a profile that ages |
| New inner nodes at consecutive addresses | An upper bound, from a build that never reused one: the commit took 4.64 s against 5.06, and all descents and checkpoints together 3 to 4% of the replica less. Reusing the free lines of a page together would give a part of that, and needs spare memory |
| `O_NOATIME`, and read buffers in huge pages | Not built: 3 and 8% of `io_submit` in a kernel profile |
| A checkpoint from the lists of changed stubs | Not built. A partition's record needs each stub's ordinal, and its segments, so the walk would stay |
| Fewer and larger rounds of signatures | Not built: about 1%, for 20 ms more on a write |
| Avoiding the commit's second search, when the prefetch has misjudged a pruned leaf | Not built: 1% under overload, where nearly every block has such a leaf |

So half the CPU time needs fewer operations, not faster ones: fewer loads, or fewer entries that a like changes.

## Restart

One replica with 40 million documents was offered 12,000 writes/s and 2,500 feeds/s, and was killed every 14 s and started at once.

| Work between checkpoints, in their durations | From `kill -9` until `/ready`, s | Of which opening the index | The replay, beside a sole voter's wait of 2 s |
|--:|--:|--:|--:|
| 8 | 3.3; 3.3; 5.2; **9.3** | 0.7; 0.9; 1.1; **6.0** | 2.3; 2.2; 3.9; 2.8 |
| **6** | 3.0; 3.3; 3.8; 3.1 | 0.7; 1.0; 0.8; 0.9 | 2.0; 2.0; 2.7; 2.0 |

The slow opening was not traced; other work shared the disk. The target of 5 s is for 100 million documents, which [ran later](store-comparison.md#100-million-documents-with-the-least-memory), without load during the recovery.
