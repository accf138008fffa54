# Pruned leaves and adaptive lifetimes

## Problem

The [node store](node-store.md) cached a whole leaf, of 3 to 12 KB, for one entry in use. The [layout model](store-studies.md) promised 30% fewer reads from cutting an idle leaf to its used Merkle paths,
with lifetimes that adapt: 1.56 a write against 2.23.

**That was missed. A real replica reads 1 to 7% less, and a replay 6 to 18% less. The replay takes 8 to 12% more CPU time, and the replica about a tenth more in two of four comparisons.** It is on, because the gain grows as the entries in use
get rarer in their leaves, which they do with the size of the state. That is an extrapolation: no run had more than 10 million documents. a45df8b is the last commit with whole leaves and the credit clock.

## Method

A 32-vCPU guest with a load average of 20 to 80 from other work, also on the replica's cores. Trust the counts. Times are comparable only within a row, and latencies not at all.

*The replica* is `benchmarks/disk.sh` on 2 vCPUs, with one feed for 8 writes. Each row is **one run** of each build, from the same loaded directory. Cells are the range of the intervals of 15 s after the first.

*The replay* is [cache-replay.patch](prototypes/cache-replay.patch), which applies to 826fee2. It executes feeds and blocks of 200 writes in turn on a file system in memory, at scale 0.002 (3.9 million documents). Its counts
repeat within 1%. Its reads cost no system call, which flatters the build that makes more. Its CPU time includes signing and the feeds.

    DIST=0.1 go test ./internal/state -run '^$' -bench 'Replay$' -benchtime 1x -cpu 2 -workload $PWD/workloads/large-app.json -scale 0.002 -block-writes 200 -blocks 2400 -cache 220

**A small scale hides the gain.** The workload likes posts at a median distance of 50,000 whatever the scale, which is 8% of all posts at scale 0.002 and 0.8% at 0.02. `DIST` multiplies the distances, so 0.1 resembles scale 0.02.
I tuned for three rounds before I noticed.

## Results

| Replica | `memory`, writes/s | Reads a write, whole leaves | Pruned | Cores, whole; pruned |
|---|---|--:|--:|---|
| `large-app.json`, 9.7 million documents | 850 MiB, 3,000 | 3.16 to 3.19 | 3.06 to 3.17 | 0.9; 1.0 to 1.1 |
| The same with a quarter of the distances | 850 MiB, 3,000 | 2.75 to 3.01 | 2.66 to 2.85 | 0.8 to 1.0; 0.9 to 1.0 |
| `large-app.json`, with little more cache than index | 560 MiB, 1,500 | 4.88 to 5.27 | 4.66 to 4.96 | 0.7 to 0.8; 0.8 to 0.9 |
| `many-quotes.json`, 5.1 million documents, still filling its cache | 700 MiB, 700 | 3.66 to 3.89 | 3.56 to 3.75 | 0.4; 0.4 |
| `many-quotes.json`, overloaded | 520 MiB, 2,000 offered | 18 to 26, at 470 to 950 writes/s | 14 to 18, at 1,040 to 1,480 | The builds got different shares of their cores |

850 MiB leaves the cache about as much for each document as 64 B does in the [baseline](store-studies.md#the-baseline). While a replica still executed later blocks in advance to load their leaves, the second row was 3.6 to 3.9 against 2.8 to 3.0.
Removing that execution took most of the same waste.

| Replay, cache of 220 MiB, 480,000 writes in four quarters | Loads a write, whole leaves | Pruned | µs a write, whole | Pruned |
|---|---|---|---|---|
| `DIST=1` | 3.13, 3.14, 3.32, 3.45 | 2.95, 2.88, 3.04, 3.21 | 202, 223, 213, 198 | 221, 249, 229, 218 |
| `DIST=0.1` | 2.51, 2.49, 2.67, 2.81 | 2.29, 2.17, 2.35, 2.54 | 182, 207, 202, 179 | 196, 222, 220, 198 |
| `DIST=0.01` | 2.27, 2.27, 2.42, 2.56 | 2.04, 1.87, 2.01, 2.19 | Not in the same run | 186, 213, 207, 189 |

Both rise because the index and its deltas grow from 52 to 91 MiB. With 130 MiB and `DIST=0.1`, 200,000 writes ended at 4.35 against 4.03.

In memory, the marks cost nothing measurable. The best of three runs of `BenchmarkReads`, before and after: a feed 50.9 and 51.0 µs, 100 counts 202 and 203 µs, a `Get` 258 and 259 ns. `GetAll` of 1,000 keys took 181 and 189 µs, and the worst runs were up to 22% slower before and 65% after.

**Why the model was too hopeful**, as far as I can tell:

- It had 10 B a document of index and deltas. The store has 14 to 24, and a reserve, so leaves get half as much memory.
- It scaled the distances to scale 1, and withheld long parts.
- Pruning helps one kind of access: the same path again. In one replay it removed 70% of the write misses of `likes/by_owner`, where each user appends, and 25% of those of `likes`. The three trees of posts
  and `likes/by_post` gained little or lost, because they gave memory to those two.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| The form of a pruned leaf | One fragment of up to 64 items. A pruned item has no key, and stores its hash, count and sum: 41 B with its branch. Other hashes are computed when needed | Inner nodes above nested stubs, which the prover already reads: about 170 B for each sibling (on paper) |
| Replacing it while a commit derives from it | It is never replaced. It has its own link, `Stub.Pruned`, for 8 B a stub. A reader that misses fills `Stub.Subtree` as before, and a commit prefers that | One link and a queue for the writer. Each miss would search the queue, and the checkpoint, the cleaner and transfers would each have to tell the forms apart. Now they see a leaf that is not cached |
| A load into a stub whose pruned leaf a commit has just changed | The stub is an orphan, whose late load the recycler frees. The next block may load the leaf again | |
| A proof that uses a pruned leaf, and later needs the whole one | The search ends at the stub, with its result. Its path is opened when the proof is encoded, in whichever form is there | Loading the pruned item alone, whose subtree may lie inside a fragment and would need a copy |
| Scans | Whole leaves only | A page fills most of its leaves anyway |
| Commits | Insertions and replacements inside the label, if neither the leaf nor its delta can overflow. All changes of a leaf are checked together and share a batch | Deletions, which can leave a branch without a key for its prefix. They and overflows load the leaf in the commit's own batch, which is a second round after the prefetch. Loading when an overflow shows, which is one read at a time |
| The record of used paths | Two words in each fragment: used since the last visit, and known. A reader writes only if its bit is clear. A load takes over the marks of the pruned leaf | |
| Withheld long parts | Not built. Paths of posts take about 500 B, and I estimate 330 without. A like reads the whole post, so only its two index entries would gain | |
| The clock | Each slot of the table has the tick of its leaf's next visit, and a lifetime has two visits | A visit in each revolution. Pruned leaves are five times as many, and stay up to a thousand times as long |
| What counts as a hit of a whole leaf | A scan, a new path, four known paths, or a use while it is unsaved | Any use, which would keep 6 KB for one busy entry |
| Lifetimes | A factor for each tree, form, use by scans and number of earlier lifetimes with a hit. It moves until the hits in second halves just pay for their memory | |

## Each change's own gain

All are from the replay, with `DIST=1` unless noted, and give the loads a write in the last quarter.

| Change | Before | After |
|---|--:|--:|
| Adaptive lifetimes, without pruning, at 160 and at 220 MiB | 4.38; 3.12 | 4.16; 3.00 |
| Pruning on top, in the first version, at 160 MiB | 4.16 | **4.48** |
| The same without adaptation | 4.48 | 4.71 |
| Pruning on top, at 220 MiB, after the next two changes | 3.00 | 2.86 |
| The same with `DIST=0.1` | 2.41 | 2.14 |
| Twice as many ticks, lower first factors and quicker decisions, with leaves of 16 KiB | 3.37 | 3.25 |
| Charging a pruned leaf's hits to its whole size. The first version charged one path, and so kept leaves with many | Not measured alone | |
| A lifetime from the size of one path, in place of the pruned leaf's | 2.92 | 2.86 |
| Prefetching the leaves of 16 visits together, and allocating from a `HeapCache`: CPU time of the evictor, in µs a write | 28 | 21 |

### The memory that a whole leaf pays for

A whole leaf's hits are those of new paths, but it was charged its whole size. With most paths known, as in `$accounts`, pruning then saved a third of the memory and caused a miss for each further path.
It is now charged only what exceeds its pruned form, as far as the hits of known paths pay for that. The replay is that of [memory-loan.md](memory-loan.md#method).

| Reads a write | Before | After |
|---|--:|--:|
| That charge, together with the next row | 2.39 | 2.25 |
| The same for 60,000 writes with 160 MiB: `many-quotes`; `old-deletions`; `many-profile-edits`; `old-likes` | 4.06; 5.05; 6.00; 5.20 | 3.85; 4.85; 5.82; 5.17 |
| `large-profiles` with 80 MiB | 13.35 | 13.30 |
| `large-app` with 48 MiB, of which leaves keep only 1 or 2. The loads are equal | 10.55 | **10.95** |
| With the schema of 664d71fe: a whole leaf with a hit drops the pruned form beside it | 3.11 | 3.11, and 0.6% fewer until then |
| That schema: always subtracting the pruned form, which kept too much of `likes/by_post` | 3.11 | 2.98 |
| Dropped: separate classes for the loads of queries, of writes and beside a pruned leaf; and for keys that missed before | 2.98 | 2.92; 2.92, and equal until then |
| Dropped: a visit in the middle of only every fourth lifetime. It saved no CPU time | 3.11 | 3.17 |

### What gained nothing

| Tried | Loads a write | µs a write |
|---|---|---|
| Dropping unused paths when their leaf is loaded again | 2.95 against 2.86 | |
| The same, only in the second half of a lifetime | 2.88 against 2.86 | |
| No hit for four known paths, with quicker decisions | 2.12 against 2.06 | |
| Pruning only a share of the leaves of trees whose paths have few hits | 2.84 and 2.90 against 2.79 | 198 and 192 against 206. That is a trade, and would be a second controller |

### Larger leaves

| Entries, KiB | Run | Loads a write | µs a write | Index, MiB |
|---|---|--:|--:|--:|
| 128, 8; 256, 8 | 220 MiB, `DIST=0.1` | 2.12; 1.97 | 219; 225 | 70; 57 |
| 128, 8; 256, 8 | 130 MiB, `DIST=0.1` | 3.94; 3.60 | 257; 274 | 69; 56 |
| 128, 8; 256, 16 | 160 MiB, the first version | 4.48; 3.64 | 238; 319 | 82; 48 |

The default stays at 128 entries and 8 KiB. 256 entries save as many reads as pruning does, for about as much CPU time, and were not tried in a replica with pruning.
