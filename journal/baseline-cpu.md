# The baseline's CPU time, reads and memory

## Problem

The [baseline command](store-comparison.md#method) gave 414 to 475 feeds per server CPU second, and the goal is 1,000. The questions were which trees cause the reads, what fills the cache, and which part is still far from its limit.

**The goal is missed by more than half. The changes here gain 5 to 8% in single runs** with the data in memory files, and save no read. They also reduce two causes of a heap beyond the cache's limit; no long run has checked that.

## Method

All runs are on a 32-vCPU AMD EPYC guest without AVX-512 that ran nothing else. The profile is one run of the baseline command with 15f20b05, which gave 446.

For the options, **four replicas run at the same time**, each with its generator on 8 vCPUs and its own copy of the data in memory files, at three quarters of the baseline's rates, for 110 to 185 s.
So they meet the same host, and a read costs a copy in place of a disk request. Each figure is **one such run**. Reads repeat within 1%. Builds that should be equal differ by 1 to 3% in CPU time, so a smaller gain shows only in its own function.
No run reached the steady state of deltas or cleaning, and no answer was compared with the reference model. [cache-experiments.patch](prototypes/cache-experiments.patch) applies to 15f20b05, and has the trace and most of the dropped options.

## Where the time goes

5.5 cores are 277 µs for a write and its eighth of a feed. The goal allows 125.

| Part | Share | µs a write | Unit cost |
|---|--:|--:|---|
| Loads: the read | 9% | 26 | 10 µs a read, nearly all in the kernel |
| Loads: decoding | 16% | 45 | 19 µs a whole leaf, 14 a path |
| The commit | 19% | 51 | Mostly cache misses |
| Signatures | 10% | 26 | This CPU has no IFMA |
| Feeds and receipts, without their loads | about 10% | 28 | |
| The evictor | 7% | 19 | |
| Checkpoints | 6% | 17 | |
| Execution, the prefetch's descents, requests, the scheduler and the collector | about 23% | 65 | None above 4% |

## What is read, and what is cached

Loads a second after 120 s, at 15,000 writes/s and 1,875 feeds/s. Adjacent records share a read, so these are 2.6 reads a write.

| Tree | For writes | For feeds | Whole leaves, MiB | Pruned leaves, MiB | Missed keys that had missed before |
|---|--:|--:|--:|--:|--:|
| `posts` | 8,060 | 2,550 | 83 | 76 | 27% |
| `posts/by_owner` | 7,470 | 820 | 93 | 73 | 34% |
| `posts/by_topic` | 6,130 | 1,950 | 145 | 33 | 28% |
| `likes` | 3,790 | 2,920 | 68 | 20 | 2% |
| `likes/by_post` | 3,070 | 0 | 52 | 3 | 1% |
| `likes/by_owner` | 1,780 | 90 | 33 | 99 | 1% |
| `$accounts` | 1,610 | 0 | 3 | 42 | |
| Profiles, and the referrers of pins | 1,210 | 0 | 2 | 19 | |

**Half of all loads keep the three copies of each post current**: a like changes its count in each, and a profile edit its pins. A feed takes 4.4 loads. I found no class of loads that the index could answer, and a delta never needs a read.
Smaller paths, which I had taken for the next lever, cannot gain much: most missed keys are new, and the paths of the two indexes of posts take only 106 MiB.

The cache gets 1,804 of the 2,400 MiB. The index takes 462 of that, its deltas 176 and rising, the reserve 133 and free blocks 113. That leaves about 920 for leaves.
**250 MiB more saved 13% of the reads and 4% of the CPU time.** That is 20 reads a second for each MiB, and the eviction policy's own threshold was at about 13.

## The heap grew beyond its limit

The heap had 1,838 MiB for its limit of 1,804 after 110 s. The process stayed within `memory` only because the share for transfers was idle. There were two causes.

| Cause | Change | Own gain |
|---|---|---|
| A stub held its delta. With more than about 23 B of that, it moved to the arena of large blocks, and left a hole among the inner nodes that no leaf could use. Those were 126 MiB after 185 s | A longer delta has its own block, so a stub keeps its size | 16 MiB of holes. The heap has 1,800 MiB in place of 1,838, and on `old-likes` 814 in place of 836. Rounding adds 22 MiB to the index |
| A growing index takes new chunks, while each chunk of the leaves that it displaces keeps some live block. With the first change, 134 MiB were free there and rising | At the limit, small blocks take the surplus of the arena of large ones | In the [replay](pruned-fragments.md#method) with a limit of 140 MiB, the heap ended at 146 before both changes, 148 after the first, and 142 after both. Both together cost 1% more reads there |

One arena for all blocks, one for inner nodes alone, and a third for blocks of up to 6 or 16 lines took 172 to 188 MiB in the replay with 170, against 172. The holes only moved.

## Each change's own gain

| Change | Baseline | `old-likes`: 20 million documents, 1,220 MiB, 7,000 writes/s and 1,500 feeds/s |
|---|---|---|
| The evictor's ticks are three times as long, and so its passes over the table a third as many. CPU seconds of the evictor in 15 s | 3.7 against 4.7, of 65 | 2.3 against 3.0, of 46 |
| Reserved stacks of 16 KiB, which each processor caches, in place of 32 | Growing stacks took 0.3 to 0.5 s against 0.4 to 0.7. Collections fell by 10 to 13% in each run with it | The same |
| A commit did not advance its prefetch at a pruned leaf, so that fell behind. Measured together with a prefetch of pruned leaves in the descent, which showed nothing and was dropped | None: 13.7 s against 13.6 | 5.9 s against 6.2, within the noise |
| **Those and the deltas' blocks, feeds per server CPU second** | **477 against 453** | **525 against 485** |
| Reads a write in the same runs | 2.78 against 2.80 | 6.63 against 6.62 |

## On the disk

The baseline command alternated between the builds, each time from freshly loaded data, for 35 s after 30 s. **The host was busy, no run held the load, and the result confirms no gain.** A replica that refuses writes gets a better figure.

| Runs 1; 2; 3 | Before: a1844cab | All changes: e6542143 |
|---|--:|--:|
| The vCPUs' wait for the host, s | 194; 113; 26 | 254; 266; 28 |
| Writes/s | 17,467; 18,778; 15,700 | **9,068; 14,481**; 18,117 |
| Feeds per server CPU second | 444; 405; 397 | 567; 484; 459 |
| Read p99, ms | 2,195; 45; 40 | 87; 135; 33 |
| Write p99, s | 3.1; 3.7; 3.5 | 2.4; 2.1; 4.4 |
| Resident after 63 s, MB | 2,355; 2,361; 2,372 | 2,320; 2,315; 2,336 |

Only the third pair had a similar host, and there the changes took more writes on fewer cores. I take the two low write rates for the host's waits, but no run separated the two.

## Tried and dropped

| Option | Result | Why it was dropped |
|---|---|---|
| Lifetimes by whether a commit has updated a leaf or inserted into it. I expected new posts to stand out | 2.60 reads against 2.59 | No gain |
| A decaying count of each stub's misses and new paths, which outlives an eviction. It selects the lifetime, and a whole load for a busy leaf | 2.43 reads against 2.52, and 457 feeds per CPU second against 458 | The whole loads cost what the reads saved, and a stub grows by 8 B. It would help where the disk is the limit |
| A 32nd of the cache for free blocks, in place of a sixteenth; a 64th | 2.68 reads against 2.78; 2.32 against 2.52 | The heap then has 40 and 90 MiB more than its limit. The free blocks are real fragmentation |
| The signature rounds of concurrent requests wait for the next admission, and share one batch ([patch](prototypes/shared-signature-rounds.patch)) | Signatures took 5.5 s against 6.1 to 6.3, of 65 | The median write took 201 ms against 173, for 1.5% |
| Huge pages for the Go heap | No function changed beyond the noise | |
| Profile-guided optimization, again | 466 against 458 | 2%, as [before](disk-write-cpu.md#what-was-not-worth-it), for 4 CPU minutes in each clean build |

## What stands between this and 1,000

These are subtractions from the profile, not measurements.

| Without | µs a write | Feeds per CPU second |
|---|--:|--:|
| Nothing: the profile above, less 5% | 263 | 475 |
| Any load or eviction, as if the cache held everything | 177 | 710 |
| And two thirds of the signatures' time, as with IFMA | 160 | 780 |
| And checkpoints | 143 | 870 |

**So no cache reaches the goal.** A write changes 7.5 entries, and every replica checks, executes and hashes every write: in memory a follower needs [100 µs](feed-cpu.md#at-the-targets-rates) of the 125.
The goal needs fewer entries for a like, such as a count that is not copied into the indexes of posts, which a feed would pay for with 100 lookups. Or it needs replicas that serve more feeds for each write that they execute,
by a higher feed rate or by [sharding](sharding.md).
