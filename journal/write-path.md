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

I expected a cache of expanded keys to halve the cost. It saves only the decompression of the key, because a large batch does not use the precomputed tables. A hit saves 3.8 µs, a miss costs 4.0 µs, and an entry has 1,560 bytes. By the workload's distribution of likers, 65,536 entries (100 MB) would hit 86% of the time at scale 0.01 and 19% at scale 1. So the cache would improve the small benchmark and not the target system, and I did not add it.

Batches have at most 1,024 signatures. A block of 4,000 writes then uses four cores, and one invalid signature sends only its own batch to single verification.

## Write limits

A counter for every account would add a random insert to each write, an eighth entry beside seven. Only accounts that have a limit are counted, so the others pay nothing. The price is that no limit applies by default.

## Erasing a takedown

Compacting only the keys of the removed document is not enough. An edit may have moved it to other index keys, and a post that once pinned it may still have that copy in an old table. Those keys are no longer known, so a purge rewrites every tree that can hold a copy, and `purge_interval` bounds how often.

The list of pending purges could not be an effect of a block, since a crash after the next checkpoint would lose it. The state holds the height of each collection's last takedown, and a replica stores only the height up to which it has purged. With the purge disabled, the cluster test still found the text in a table of one replica after 60 s.
