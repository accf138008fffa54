# The commit of nodes above fragments

## Problem

The page store's commit takes 31 µs a write and retires 24.8 KB. The [prototype](store-studies.md) with one node for each entry took 11, against a floor of 5.5 for
hashing and cache misses. It had no fragments, stubs, deltas, summed trees or limits, never gave memory back, and needed 22% more of it. The target was its ratio of 2.8 for
the [real layout](node-store.md).

**That was missed: the commit is 1.5 times as fast as the page store's, and 1.2 times with deltas.** It retires about half the bytes.

## Method

A 32-vCPU Intel Emerald Rapids guest that other work kept half to fully busy. One figure varies by 15% from minute to minute, so compare only within a row or a table.

*The replay* commits 80 captured blocks of 4,000 writes of `large-app.json` at scale 0.002 (3.75 million documents, 7.4 changes a write) on one processor. Each block goes to the page store and to each variant in turn,
and the roots are compared. Five older snapshots are retained, and a figure is the median of the last 60 blocks. The program is [commit-replay.patch](prototypes/commit-replay.patch), which applies to 6c18e00, and `BenchmarkCapture` of
[node-commit.patch](prototypes/node-commit.patch) writes its input. The repository keeps two benchmarks:

    go test ./internal/store/nodetrie -run '^$' -bench Commit -benchtime 1x -cpu 1
    go test ./internal/state [-tags nodestore] -run '^$' -bench Execute/mix -benchtime 1x -overlap=false -scale 0.002 -workload $PWD/workloads/large-app.json

## Results

| µs a write, each run | Nodes | Pages | Ratio |
|---|---|---|---|
| Replay, sparse fragments | 21.8, 21.7, 21.8 | 31.5, 31.8, 31.6 | 1.45 to 1.47 |
| Dense | 21.5, 20.5, 21.6 | The same runs | 1.47 to 1.55 |
| Sparse, with deltas since a checkpoint every 20 blocks | 26.6, 24.6 | 32.1, 30.1 | 1.21, 1.22 |
| Sparse, without AVX-512 | 23.2 | 31.7 | 1.37 |
| Sparse, with `crypto/sha256` alone | 29.8 | 32.0 | 1.07 |
| Sparse, both without huge pages | 23.5 | 34.0 | 1.44 |
| `BenchmarkExecute`, CPU time of the whole commit, 4 processors: dense, with deltas | 32.3, 28.6 | 35.8, 36.4 | **1.11**, 1.27 |
| The same on 1 processor | 25.3 | 28.0 | 1.11 |
| The prototype | 11.1 | 30.5 | 2.74 |

| `BenchmarkCommit`: 100 MiB, no deltas, three runs | Nodes, µs a change | Pages | Retired bytes a change |
|---|---|---|--:|
| Appends | 0.31 to 0.37 | 0.57 to 0.90 | 1 |
| A sliding window | 0.22 to 0.30 | 0.50 to 0.95 | 30 |
| Uniform insertions of 40 B | 4.1 to 4.3 | 5.6 to 6.1 | 1,719 |
| Uniform replacements of 332 B | 2.2 to 2.4 | 3.1 to 3.3 | 2,146 |
| Scattered deletions, 100,000 a commit | 2.1 to 2.9 | 4.1 to 5.0 | 804 |
| One change a commit | 11 to 16 | 26 to 187 | 2,726 |
| Values of 20 KiB | 9.6 to 11.0 | 9.1 to 11.8 | 20,561 |

`fragment.Builder` uses the same batched hashing. A leaf of 180 likes takes 36 to 40 µs and one of 32 posts 9, of which hashing is a third.

### Where the time goes

| µs a write, from one profile of the replay | | The prototype |
|---|--:|--:|
| The SHA-256 kernels | 3.9 | 2.9 |
| Descents, with their prefetches | 2.3 | 1.9 |
| Prefetching fragments, values and new blocks | 3.3 | 0.3 |
| Copying bytes | 1.5 | 0.5 |
| The rest: linking nodes, planning fragments, encoding messages, sorting, stubs and lists | About 8 | About 4.5 |

Deltas add 3 to 5: a stub with its delta is copied whole, and the delta is parsed up to the edit.

**This guest's TLB holds 4 KiB pages, whatever the guest asks for.** A pointer chase through 512 scattered lines takes 4.5 ns a step, and through 4,096, which fit the second-level cache, 25 ns.
So a node that was prefetched for a batch still stalls each later phase, and huge pages gain little. A host that backs its guests with huge pages was not measured.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| The unit of work | A batch of about 64 sorted changes, or up to 1,024 that share fragments. It is routed, linked and hashed, and leaves a complete root | One recursion over all changes. It needs every key's crit bit first, and the paths would leave the cache between the passes |
| Scheduling hashes | By level, at the end of a batch | The prototype's counters of pending children. They need a job for the parent before its children exist, in fragments too |
| Changing a fragment | Plan the changed paths, copy the runs between the changes whole, and hash only the paths | Rebuilding it, at 200 ns for each of its entries |
| Finding leaves to load | When a batch first meets one that is not cached, search all later changes, and load once | A pass before every commit, which doubles the descents of a cached tree |
| A key outside a leaf's label | It joins the leaf if it is the leaf's sibling and fits, and loads it if necessary. Single insertions in ascending, descending or random order then give exactly the leaves of a bulk build | Starting a leaf without a load. Appends to evicted leaves would leave chains of small ones |
| Merging | Two cached siblings, after a deletion, if they fill at most three quarters of the limit | Up to the limit. A size that varies around it would rewrite a record in every commit |
| Keys that are not prefix-free | An error if the resulting tree has such a pair. After a conflict, the commit starts again with the deletions first | The page store's rule, under which a key that is a prefix of a deleted one is accepted or not depending on the page boundaries |
| Several goroutines for one tree | Not built. The slowest tree takes a fifth of a commit, so on enough cores it bounds the rate at about 200,000 writes/s | |
| Installing, evicting and relocating leaves | In `nodestore`, whose readers install leaves while a commit runs | A type for the writer alone (59b495f), which was removed unused |

## Each change's own gain

| Change, in the replay | µs a write |
|---|---|
| The first version: scalar hashing, no prefetch, fragments of 64 entries | 44, or 0.71 of the page store's speed |
| Batched hashing alone | **None** (0.72). Cache misses were over half of the time, and the two runs were on a host of different speed |
| Descents in lockstep, with prefetches of paths, siblings and keys | 49 to 33, in separate runs |
| Prefetching new nodes and stubs before they are written | 4.1 |
| Prefetching new fragments | 5.2 |
| Prefetching the fragment that is copied next | 0.3 to 0.8 |
| A loop without branches for the path of a single change | 0.5, which is within the noise |
| Not coalescing an arena that has almost nothing free | 0.4, from profiles |
| Skipping through a delta, and reading it whole only after a deletion | 1.8, from profiles |
| Passing a stub's usage on in the commit, in place of pairing the stubs afterwards | 1.1, from profiles |

I expected the reads of old nodes to matter most. Stores do: they retire in order, so one that misses holds up all later ones.

### What gained nothing

| Tried | µs a write |
|---|---|
| Writing structures field by field. Profiles blamed the 16-byte loads with which Go copies a composite literal, but the stalls moved to the next load. It was kept | 25.1 before, 26.2 after, in separate runs |
| Batches of 16, 32, 64, 128 and 256 changes | 24.7, 25.4, 22.3, 22.5, 25.8 |
| Free lists sorted by address, without counting the sort | 22.6 against 23.3 |
| `PREFETCHW` for new blocks | 23.6 against 23.4 and 24.0 |
| Prefetching only the first six lines of a new block | 25.2 in the same run |
| Prefetching each fragment whole before the search in it | 24.3 |
| Prefetching the paths again before they are copied | 24.0 |
| Whole values in place of parts | 18.5 against 19.2 |
| Prefetching the next batch's new blocks from inside the hash kernel, one line every two rounds, as the prototype does for its nodes. The sizes were predicted from the last batch | 29.5 and 30.0 against 28.3 and 28.8, with deltas |

Not built: filling the last hash batch of a level from the next level, which I estimate at 0.5 µs. What remains is spread over many functions, so the ratio of 2.8 probably needs
another layout for the paths that are written often, such as the prototype's nodes.

## The size of a fragment

One replay of all variants, in which the page store took 31.4 µs and 530 B a document. Feeds are from the former `BenchmarkEngines` of package `prover`, over the page store's time.

| Entries, KiB | µs a write, sparse; dense | KB retired a write | B a document | A feed's proof |
|---|---|---|---|---|
| 64, 4 | 22.9; 22.7 | 17.2; 21.3 | 368; 494 | 1.09; 0.98 to 1.01 |
| 64, 2 | 21.1 | 12.3 | 376 | |
| **32, 2** | **20.6; 19.7** | **10.6; 12.8** | **382; 507** | **1.12; 1.02 to 1.05** |
| 32, 1 | 19.8 | 8.2 | 397 | |
| 16, 1 | 18.9; 18.9 | 7.4; 8.5 | 408; 534 | 1.19; 1.08 |
| 8, 0.5 | 18.5 | 6.2 | 446 | |

32 entries and 2 KiB is the default. Against 64 and 4, a write saves 2 to 3 µs and 40% of what old snapshots hold, and a feed costs 2 to 3 µs more. That is a tie for a replica in memory with as
many feeds as writes, and a gain for one on disk, which has eight writes for each feed. It leaves a proof 2 to 5% slower than the page store's. Sparse fragments cost a commit nothing measurable
and save a quarter of the memory, but cost a proof 10%, so the store uses dense ones only while memory is ample.

## Memory

The page store's slabs have one size each, and [failed](state-store.md) when the sizes shifted: the free blocks were spread over all slabs, and only moving pages could free one. A fragment changes its size with every
insertion, and moving it means copying its path. So `slab.Heap` splits and joins blocks, by quick fit with deferred coalescing.

- A freed block goes on the stack of its size, which touches no block. Boundary tags would miss the cache twice for each of a write's 50 blocks.
- If that stack is empty, the smallest larger block is split. If none exists and enough was freed, neighbors are joined through temporary bitmaps, and wholly free chunks of 2 MiB go back to the kernel while the heap exceeds its limit.
- Nodes and small stubs have their own arena, because they cannot be evicted and would separate the free blocks. It later came to [take memory from the other](baseline-cpu.md#the-heap-grew-beyond-its-limit).
- Blocks above 16 KiB are objects of the Go heap.

| Measured | |
|---|---|
| Free memory after the replay | 3 to 5% |
| Peak over live size when all blocks of about 4,000 B are replaced in random order by ones of 600 B | 103% |
| The same, from 600 B back to 4,000 B | **156%.** A large block has to wait until several neighbors are free. Nothing moves blocks, so only eviction can bound this |
| One coalescing of 100 GiB with a sixteenth free, under the lock (`BenchmarkCoalesce`) | 650 ms at once; 17 ms in turns of at most 512 chunks |
