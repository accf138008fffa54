# The cost of a write

## Problem

Every replica verifies and executes every write, so a budget of one core at 20,000 writes/s is 50 µs a write. The lower bound is one batched signature, 15 µs, and the SHA-256 of 7 entries and their paths, which was 7 µs in a profile. The first state machine took 125 µs without the signature.

Unless stated, figures are `BenchmarkExecute/mix` on Kuroshio at scale 0.002 with pins of limit 16 and `GOMAXPROCS=4`. The machine was a 32-vCPU AMD EPYC KVM guest at a load average of 20 to 90, where equal runs differed by 30% and sometimes more. Only alternating runs are comparable.

## Execution

My first guess for the 125 µs was page faults of a growing heap, because a third of the CPU was system time. A warm-up of 40 blocks changed 124 µs to 125. The cause was 36 KB of allocation for each write, 28 KB of it copies of pages, and the cache misses that go with it. The commit was 60% of the CPU.

| Change | Before | After |
|---|---|---|
| Batched reads in each phase, with reused memory; data in memory | 101.7 and 112.2 µs; 20,200 and 17,500 writes/s; 29 allocations | 97.4 and 99.8 µs; 24,500 and 24,600 writes/s; 17 allocations |
| Of that, only the prefetch before the writes execute; pins also in the primary index, 50 MB of cache, files in the page cache | 591, 512 and 535 µs; 3,900, 5,000 and 5,000 writes/s | 338, 425 and 392 µs; 9,800, 7,600 and 8,100 writes/s |
| Huge pages for the heap, one run each before and after the batched reads | 125.4 µs; 97.4 µs | 110.0 µs; 95.1 µs |
| Smaller pages in storage: leaves of 3 KiB for 6 KiB, 16 children for 32 | 28,375 page bytes | 19,530 page bytes |
| A mask of changed parts in place of repeated comparisons | 3 µs of comparisons in a profile | too small to measure alone |

The prefetch guesses from the operations what execution will read: accounts, documents, targets, tombstones, then referrers. It only fills a cache of the previous snapshot, so a wrong guess cannot change a result. Result keys start with the expiry, so their lookups stay at the right edge of their tree and need none.

Two targets were missed here, and this machine could not show by how much on a quiet one:

| Measure | Target | Three runs |
|---|---|---|
| Likes on one core, no join index, no signatures, blocks of 5,000 | 60,000/s | 24,900, 20,400, 22,800 |
| The mix in blocks of 12,000, `GOMAXPROCS=8` | 60,000/s | 33,800, 27,200, 36,800 |

A like here does more than in the peer benchmark: it is parsed, authenticated, checked for a replay and given a result, and it enters three indexes. None of these runs lasts the two minutes after which results are pruned.

## Signatures

µs for each signature with curve25519-voi under ZIP-215, on 4,096 distinct keys, over 11 alternating runs:

| Method | Minimum | Median |
|---|---|---|
| Single | 37.6 | 53.2 |
| Batch of 64 | 23.3 | 28.7 |
| Batch of 256 | 17.6 | 24.8 |
| **Batch of 1,024** | **15.0** | **22.4** |
| Batch of 4,096 | 14.3 | 18.8 |
| Batch of 64, expanded keys cached | 18.9 | 24.1 |
| Batch of 1,024, expanded keys cached | 11.2 | 16.3 |
| Batch of 1,024, each key expanded on a miss | 19.0 | 26.4 |

I expected a cache of expanded keys to halve the cost. It saves only the decompression of the key, because a large batch does not use the precomputed tables. A hit saves 3.8 µs, a miss costs 4.0 µs, and an entry has 1,560 bytes. By the workload's distribution of likers, 65,536 entries (100 MB) would hit 86% of the time at scale 0.01 and 19% at scale 1. So the cache would improve the small benchmark and not the target system, and I did not add it [then](#a-cache-of-keys-after-all).

Batches have at most 1,024 signatures. A block of 4,000 writes then uses four cores, and one invalid signature sends only its own batch to single verification.

## Write limits

A counter for every account would add a random insert to each write, an eighth entry beside seven. Only accounts that have a limit are counted, so the others pay nothing. The price is that no limit applies by default.

## Erasing a takedown

Compacting only the keys of the removed document is not enough. An edit may have moved it to other index keys, and a post that once pinned it may still have that copy in an old table. Those keys are no longer known, so a purge rewrites every tree that can hold a copy, and `purge_interval` bounds how often.

The list of pending purges could not be an effect of a block, since a crash after the next checkpoint would lose it. The state holds the height of each collection's last takedown, and a replica stores only the height up to which it has purged. With the purge disabled, the cluster test still found the text in a table of one replica after 60 s.

## A second pass over the whole write

One replica on 2 vCPUs at 12,000 writes/s took 97 µs a write: signatures 34, the commit 42, execution 9, and the server, consensus and the runtime 12. A write
made 7.4 changes, which copied 7.3 inner pages, 3.6 leaf pages and 1.9 buckets, 27 KB in all, and rehashed 2.1 whole groups of 15 entries.

Equal runs differed by up to a factor of two within minutes. So the variants below ran as separate processes that took turns block by block, or as a switch within one
process, in `BenchmarkExecute/mix` with `large-app.json` at scale 0.003 and blocks of 2,000. Their slabs were touched in advance, because the first
write to fresh memory costs 1.5 to 2.7 µs a KB in this guest, and that had hidden every difference at first. Compare within a row.

| Change | Commit, µs a write: without | with |
|---|--:|--:|
| Patch leaves and buckets whose nodes stay, as inner pages were | 71.1 | 65.6 |
| A changed group keeps its expansion | 62.0 | 57.8 |
| In place of that, cut a changed group into groups of 10 (dropped: those would reach the disk, at an estimated fifth more bytes) | 62.0 | 58.4 |
| Prefetch 1 KiB before each hash, in place of bursts | 62.1 | 60.3 |
| Forks from 1,024 changes, in place of 256 | 62.8 | 59.0 |
| Expand groups after the preload, with a radix sort and less work to encode and search a group | 53.3 | 49.8 |
| Insert one entry into a leaf page or a group without rebuilding it | 50.6 | 47.9 |
| Entries reach the store as parts | 63.9 | 62.8 |
| The same with `large-profiles.json`, where allocation fell from 33 to 6 KB a write | 106.3 | 102.0 |
| **All but the insertion, with the change stream and the frequent trees, which were added meanwhile** | **69.2** | **49.8** |
| **The same with `large-profiles.json`** | **90.0** | **61.0** |

**Patching** is one routine for every height: if each edit replaces one item with one, the crit bits cannot change, so the page is a few runs of bytes. The earlier
one refused a child with a single entry, which is every child when entries are large.

**Prefetching** did less than I expected. A C program that copies random pages of 2 KB, with five hashes after each, took these ns a page:

| Hashes alone | No prefetch | Both pages in a burst | The same into level 2 | A fifth before each hash | The same into level 2 | That with non-temporal stores |
|--:|--:|--:|--:|--:|--:|--:|
| 481 | 1,020 | 931 | 746 | 694 | 638 | 755 |

So a burst, which the commit used, hides almost nothing: the core stalls once its miss buffers are full. In the commit, the queue's bookkeeping takes back most of the gain.

**Parts.** My first version passed a function that built each value when its leaf was reached. In key order that took three dependent cache misses a change, and was
slower than the copy that it saved. Passing the parts themselves lets the lookahead prefetch them.

**The likes had regressed.** With `-scale 0.15` they ran at 0.69 times IAVL's rate in `cc41a0b` and at 0.54 times before the groups were expanded by the preload. Packed groups were the
cause: a like hashed about 30 nodes in each of three trees, where a leaf page had taken 6. They are now at 0.87 times. With the data on disk, groups stay packed and still cost that.

### A cache of keys, after all

The objection above was that a miss costs as much as a hit saves. A key is now expanded only if it was also its slot's previous miss, so a rare signer costs one lookup.
`BenchmarkVerifyWrites` checks each block with and without a cache of 128 MiB:

| Users | Without, µs | With |
|--:|--:|--:|
| 150,000 | 26.3 | 22.9 |
| 30 million, after only 150,000 writes | 27.2 | 27.9 |

**So it helps apps of up to a few hundred thousand active users, and the benchmarks, and not Kuroshio.**

### What gave nothing

| Tried | Result |
|---|---|
| Pins by reference | Its upper bound: pinned profiles were cut to 33 bytes beside their hash, with no cost for references. Execution and commit took 53.2 against 53.0 µs, and with `large-profiles.json` 73.1 against 82.3. Every reader of a value and the lifetime of pages would have to change for that, so it was not built |
| The 16 lanes of `minio/sha256-simd` | Over 200 µs for a message of 80 bytes from 16 goroutines on one core, through its server's channels and timer. Its plain function takes 148 ns, and [ours around the standard library](verifier-speed.md) 140 |
| Ed25519 with AVX-512 IFMA | No Go module could be obtained. Signatures remain a quarter of a write |
| Profile-guided optimization | 94.7 against 82.1 µs, with 17 times the allocations, probably because other inlining moves the hash state to the heap. It also adds over a minute to a build |
| Blocks of 4,000 writes in place of 2,000 | 56.7 against 60.5 µs, in runs of different lengths, for 100 ms more latency. `block_interval` offers that |
| The Raft log, receipts, garbage collection | Each was at most 2% of a replica's profile, and stayed |

### What each tree buys

Leaves read for each write, at scale 0.001 with a cache of 150 MB:

| Bundled | Without `likes/by_post` | No pins in the primary index | Pins only in `by_topic` |
|--:|--:|--:|--:|
| 4.07 | 3.40 | 3.82 | 3.47 |

Two documented queries need `likes/by_post`, and the pins [buy proof bytes](performance.md#smaller-changes), which rank above the cost of a write. So the schema stayed.

### On separate machines

The three runs of five minutes in [performance.md](performance.md#writes), and its workloads, are from commit `1948562`, before the insertion into leaves. A first run of 35 s at 75,000 writes/s, on `c674b7f`,
executed 55,000 a second with 70 to 90% of each machine's cores busy. So the second limit that a cluster once had is gone, and what remains is CPU time. Both stages were nearly always busy there, and
the lookups of results were a seventh of execution's own goroutine, so they now run beside those of the documents. That was not measured alone.

With large or often edited profiles, a first run with 10 s of warm-up had a write p99 of 1.4 and 0.75 s, from stalls that ended after 15 and 9 s. Page faults were 15% of a profile:
the slabs grow by what a checkpoint retains, once. The later runs have 25 s of warm-up, and so leave that out.

The large profiles missed the target in every run of 60 s: 13,823 writes/s on `1948562`, and 15,334, 17,904 and 14,612 on `77300db`. I blamed the work limit, and [stopped splitting their blocks](work-limit.md#blocks-of-many-writes-are-not-split),
but that was not the cause. Sampled every 5 s, the commit stage is busy 65 to 100% of the time from the start, and never waits for the cache. Checkpoints soon run without a pause, and the rate falls once the cleaner joins them. A first run
of 40 s had ended just in time to pass. My bound for pins by reference, 11%, covered only execution and the commit. Stored once on disk too, they would remove most of the 15 KB that a write sends there, so that is the change to try next.

## The cache of keys without IFMA

Without AVX-512 IFMA, the cache of keys saves an eighth of a signature check with 150,000 users, and nothing with 30 million.
