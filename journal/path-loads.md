# Loading one path of a leaf

## Problem

A miss built the whole leaf, of 3 to 12 KB, and the evictor [cut it to one path](pruned-fragments.md) about a second later. In the baseline command, decoding took 14% of a replica's CPU time, the evictor 8% and the joining of free
blocks 2%. I estimated that loading only the path would save 10 to 15% of the replica.

**That was missed: it saves 2% of the CPU time and 0 to 2% of the reads.** It stays, because less memory passes through the cache, which small settings lack most. That benefit was not measured apart.

## Method

That of [disk-write-cpu.md](disk-write-cpu.md#method): two replicas run at the same time on the same cores, and each figure is one such pair.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which misses | A search for one key in a leaf with no pruned form, once the cache is nearly full. A miss beside that path loads the whole leaf | [Adding further paths](#adding-paths-to-a-pruned-leaf) |
| Before a commit | Only if the change will probably keep the leaf's record: no deletion, and room in the leaf and its delta for 1.5 mean entries. Execution names the keys that it may delete | The change's exact size, which execution's reads do not know yet |
| What a record adds | The hash of each long entry. The others beside the path are then neither copied nor hashed, and whole loads hash less too. The files grew from 217 to 233 B a document | The hashes above the groups too: about 28 B more (calculated), which exceeds the disk's budget. Skipping the keys inside groups of short entries, which I estimate at 0.4% of the replica |
| The check | The path's root against the stub's hash, count and sum. The path's own entry is hashed from its bytes | |
| Who installs it | The reader, under the mutex of the table of cached leaves, unless the stub has left the latest trees. So the store retires a removed stub's pruned leaf after it has marked the stub, and no longer the commit | A queue for the writer, whose stubs could be freed before it is drained |
| A leaf that every block changes | The cleaner marks its stub for one whole load. Otherwise the leaf would never lose its old record | A test of the record's segment, which a purge does not select |

## Results

At 7,500 writes/s and 940 feeds/s, after 56 s:

| CPU seconds in 12 s | Whole leaves | Paths |
|---|--:|--:|
| Decoding | 4.32 | 4.92, of which 2.34 for paths |
| The evictor | 3.13 | 2.23 |
| The commit | 7.25 | 7.55 |
| All | 34.5 | 33.8 |
| Reads a write, in the last three intervals | 2.49; 2.50; 2.59 | 2.48; 2.46; 2.53 |

Both read the records with the entries' hashes. That pair hashed 16 paths together, and the last step below came after it.

At 10,000 writes/s and 2,500 feeds/s, 44% of the loads were paths. 31% were whole because the leaf had a pruned form already, and the rest were scans, several keys in one leaf, or leaves near a limit.

**Why the estimate was wrong:** the time of a load is not in the bytes that it copies. A path still parses every key, links the whole shape, and hashes everything above the groups and every group that the delta has changed.
That is 15 to 45 hashes, at about 140 ns each with their scheduling on this machine. Only the allocation and the copy go.

## What the tests detect

I disabled 11 guards of paths, uncached leaves and checkpoints, one at a time. The store's tests failed for 9. The other two now have a test each: the retirement of a path that a reader installs during `replaceStub`, and the cleaner's mark for a whole load.

## Hashing several paths together

The top levels of one leaf cannot fill 16 lanes, so the first version kept 16 leaves pending. That needs 16 sets of buffers, which are cold each time. The misses cost what the lanes saved:

| Pending leaves | Time of the paths over that of the whole loads in the same replica |
|---|--:|
| 1; 4 | 0.64; 0.72 |
| 1; 16, with only the keys and the path kept for each | 0.70; 0.76 |

So paths are decoded one at a time, in the buffers of the whole leaves. 28f097c has the batches.

## Adding paths to a pruned leaf

A reader can also replace a pruned leaf by one with a further path, and load the whole leaf only at the fourth. A commit then has to leave room for that in each check.

| 7,000 writes/s | The second miss loads the whole leaf | The fourth |
|---|--:|--:|
| Decoding; the evictor, CPU seconds in 12 s | 4.13; 1.75 | 4.45; 1.39 |
| All | 29.3 | 29.4 |
| Reads a write | 2.81; 2.58; 2.50 | 2.94; 2.69; 2.52 |

It gains nothing, and was dropped. [extended-paths.patch](prototypes/extended-paths.patch) applies to 4d43ca6.
