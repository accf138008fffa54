# The node store against the page store

The node store replaces the page store only if it wins on every workload. This file has each comparison, with the worse runs.

## Method

The *baseline command* runs one replica on 8 cores with `large-app.json` at scale 0.02 and 2,400 MiB, which is 64 B a document:

```sh
SCALE=0.02 MEMORY=2400MiB REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 benchmarks/disk.sh data \
  --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 60s --duration 70s --json
```

Two commits run alternately, three times each, on an otherwise idle AMD EPYC machine with 32 vCPUs. Each continues on the data of its previous run.

## Before loads were tuned

Rows 1 and 2 are one comparison, and rows 3 and 4 another. Every run took 6.0 to 6.4 cores.

| Commit | Writes/s | Feeds per CPU second | Read p99, ms | Reads a write | KB a write | Calls that timed out |
|---|---|---|---|---|---|---|
| 57db603, pages | 12,959; 13,033; 13,498 | 391 to 401 | 96 to 729 | 3.7 to 6.8 | 9 to 17 | 48; 83; 52 |
| 025be1f, pages | 13,404; 13,767; 14,712 | 402 to 404 | 122 to 428 | 3.9 to 6.8 | 9 to 18 | 99; 310; 778 |
| fdef047, pages | 12,863; 14,582; 14,692 | 403 to 412 | 104 to 291 | 2.8 to 6.0 | 9 to 18 | 123; 28,507; 295 |
| 7b61357, nodes | 7,513; 6,989; 6,034 | 398 to 406 | 40 to 54 | 7.5 to 12.8 | 1.3 to 2.8 | 0 |

The node store wrote a seventh of the bytes, but took half the writes: it loaded whole leaves, and hashed all of each. The rise in timeouts with pages was not traced.

## With stored hashes and a smaller reserve

2e62bf8 has [cheaper loads](leaf-records.md), the [new reserve](node-cache.md) and the new flow control, but no pruning.

| Commit | Writes/s | Feeds per CPU second | Read p99, ms | Reads a write | KB a write | Calls that timed out |
|---|---|---|---|---|---|---|
| 57db603 | 10,019; 13,103; 9,802 | 399 to 422 | 138 to 3,637 | 4.1 to 7.3 | 8 to 16 | 0; 0; 6 |
| 2e62bf8 | 7,717; 9,394; 9,373 | 365 to 372 | 61 to 208 | 3.0 to 5.5 | 2.0 to 3.4 | 14,553; 14,504; 12,361 |

Its first 30 s took 18,029 writes/s on 4.8 cores, and then the overload began. The timeouts came from a gate that reopened; see [flow-review.md](flow-review.md).

## What limits the baseline

These are **single runs** of 6f1b859 or a later commit with the settings named, on 8 vCPUs of a Xeon guest whose other vCPUs were overloaded (load average 110 to 240). Two runs of the first
row differed by up to a fifth, so only the counts are reliable. Each started from freshly loaded data. Cells are the intervals of 10 s from 60 s on, or from 20 s on for the runs of 50 s.

| Setting | Run, s | Writes/s | Reads a write | Decision |
|---|--:|--:|--:|---|
| Leaves of 128 entries and 8 KiB | 105 | 15,700 to 18,500 | 3.0 to 3.6 | Kept |
| 256 and 8 KiB | 85 | 13,600 to 16,600 | 3.0 to 3.2 | Not faster |
| 256 and 16 KiB | 85 | 15,200 to 17,400 | 2.7 to 2.9 | Not faster, and never held 20,000. Decoding was 20% of the CPU time, against 15% |
| 128, with pruning; without | 50 | 15,200 to 18,800; 7,600 to 18,000 | 3.0 to 3.3; 3.2 to 3.8 | Pruning stays |
| 256 and 16 KiB, with pruning; without | 50 | 13,300 to 17,100; 12,900 to 14,200 | 2.7 to 2.8; 3.4 to 3.6 | |
| 128, with 192 reads beside queries in place of 64, and larger pools | 95 | 17,500 to 20,000 | 3.0 to 3.4 | Read p99 stayed 27 ms. Not adopted from one run, with feeds already slow on cold workloads. **Repeat it on an idle machine** |
| That, with deltas merged from 128 B and a checkpoint's time factor of 8 | 95 | 13,700 to 17,000 | 3.0 to 3.3 | Deltas fell from 169 to 69 MiB, with no visible gain |

With leaves of 8 KiB, **the replica made 53,000 to 60,000 reads/s in the first and sixth rows, whether it held the load or not.** That suggests the limit of this disk, which then allows 20,000 writes/s at about 2.7 reads each.
It holds that for about 50 s, on 5.3 cores. Then the index has grown from 577 to 700 MiB, mostly by deltas, and it falls behind. The overload makes itself worse: larger blocks raise the
reserve from 190 to 290 MiB, cached leaves fall from 850 to 650 MiB, and loads of accounts rise from 700 to 2,300 a second.

| Loads a second while the load is held | |
|---|--:|
| `posts`, for execution | 12,100 |
| `posts/by_owner` and `posts/by_topic`, for writes | 19,300 |
| `likes` and its two indexes, for writes | 12,000 |
| Feeds and admission | 12,800 |

A like of a post that is not cached costs three loads, because the post's two index entries carry its count. Those trees are over half of all loads.

The CPU profile is flat: loads 26% (of which decoding is 15 and the reads 8), feeds 17% with their loads, the commit 13%, checkpoints 10%, the evictor 8%, signatures 5% and the collector 4%.
Prefetching a checkpoint's walk level by level took it from 9.9% to 7.4%. No single step gives the factor of two that 2.5 cores need.

## Other workloads

**One run each**, 57db603 and b1789b7 alternately on the idle EPYC machine, with 20 million documents and 1,220 MiB (`large-profiles`: 10 million and 610 MiB). The load was that of the baseline command,
for 20 s of warm-up and 25 s, so no cleaner was in its steady state. These sizes leave less cache for each document than the baseline does. Each cell is 57db603, then b1789b7.

| Workload | Writes/s | Ratio | Feeds/s | Read p99, ms | Calls that timed out |
|---|--:|--:|--:|--:|--:|
| `many-quotes` | 3,890; 3,901 | 1.0 | All | 133; 56 | 0; 2,917 |
| `old-likes` | 3,757; 4,335 | 1.2 | All | 116; 45 | 0; 3,150 |
| `old-pages` | 3,879; 5,500 | 1.4 | All | 125; 79 | 0; 2,825 |
| `liked-pages` | 1,624; 3,339 | 2.1 | 2,467; 2,345 | 5,767; 8,225 | 39,789; 2,526 |
| `many-profile-edits` | 1,338; 1,699 | 1.3 | 2,456; all | 461; 24 | 0; 5,189 |
| `old-deletions` | 2,825; 4,424 | 1.6 | All | 92; 37 | 0; 4,235 |
| `large-profiles` | 164; **10** | 0.06 | 2,478; **3** | 4,489; 10,000 | 2,776; **58,275** |

**`large-profiles` collapses.** The replica took 7.1 cores, wrote 330 to 670 KB for each write, and reached 690 MB against a setting of 640. It was [traced later](cache-admission.md). The state has 1 KB a document, so
the likely cause is the [leaf limit](index-size.md): leaves of 32 KiB for each miss, and a merger that rewrites them under load. The node store's other runs took 5.3 to 6.6 cores, and b1789b7 still had the gate that reopened.

So the node store did not yet win on every workload, and no workload had the target of 2.5 times. The page store stayed until [the node store won on all of them](cache-admission.md#results); 8fc98aa is the last commit in which the build tag `pagestore` selects it.

## The baseline with pruning and the closed gate

| Commit | Writes/s | Feeds per CPU second | Cores | Read p99, ms | Write p99, s | Reads a write | KB a write | Calls that timed out |
|---|---|---|---|---|---|---|---|---|
| 57db603 | 13,880; 15,796; 16,821 | 400; 397; 397 | 6.2 to 6.3 | 80; 93; 121 | 8.3 to 8.8 | 3.8 to 4.7 | 13 to 19 | 58; 386; 3,160 |
| 98cd55c | 14,353; 15,848; 15,023 | 433; 428; 427 | 5.8 | 29; 26; 27 | 9.8 to 9.9 | 3.3 to 3.7 | 3.2 to 3.5 | 7,269; 5,716; 6,756 |

Reads and KB are those of the two intervals after the warm-up. The write rates overlap. The node store meets the target for bytes written, and misses those for the rate, the cores, the reads and the latencies.
The gate's fix did not end the timeouts on disk. The files reached 14.3 GB for about 46 million documents, against 12.8 GB with pages.

## The baseline with path loads and larger leaves

f14d0d81 has [path loads](path-loads.md), [leaves of 256 entries and the weighted disk scheduler](cache-admission.md), and the later changes to the flow control. This comparison does not separate their gains.
The rows are in the order of the runs. Every run served 2,498 feeds/s, no read failed, and no answer was compared with the reference model. *Wait* is the time for which the guest's vCPUs waited for the host's.

| Commit | Writes/s | Feeds per CPU second | Cores | Read p99, ms | Write p99, ms | Refused | Timed out | Reads a write | KB a write | GB on disk | Wait, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 8fc98aa | 11,893 | 422 | 5.9 | 49 | 9,896 | 576,052 | 9,370 | 3.42; 3.47 | 3.2; 3.4 | 12.5 | 16.6 |
| f14d0d81 | 17,176 | 414 | 6.0 | 30 | 2,359 | 199,229 | 0 | 2.86; 2.98 | 3.1; 3.2 | 13.7 | 22.8 |
| 8fc98aa | 13,418 | 421 | 5.9 | 28 | 9,830 | 419,882 | 8,326 | 3.42; 3.50 | 3.2; 3.4 | 13.5 | 9.5 |
| f14d0d81 | 19,964 | 475 | 5.3 | 14 | 485 | 0 | 0 | 2.49; 2.49 | 3.0; 3.0 | 14.7 | 1.6 |
| 8fc98aa | 15,618 | 417 | 6.0 | 24 | 9,765 | 276,769 | 5,616 | 3.51; 3.48 | 3.2; 3.3 | 14.0 | 0.7 |
| f14d0d81 | 19,967 | 426 | 5.9 | 23 | 2,998 | 26,108 | 0 | 2.75; 2.65 | 3.0; 3.2 | 15.5 | 3.2 |

The pairs have ratios of 1.44, 1.49 and 1.28, and the offered rate caps the last two. **Only one run of three held the load**, with no refusal and a write p99 under 1 s. The first had the longest wait for the host.
The third began slowly: its intervals of 30 s took 13,588, 18,679, 19,752 and 20,098 writes/s, so it probably never drained the backlog of its cold start. Resident memory was at most 2,421 MB, of a setting of 2,517.

8fc98aa alone ranged from 11,893 to 15,618, so figures of different comparisons, such as those of 57db603 above, give no reliable ratio. Feeds per CPU second barely moved, because the same six cores now take more writes.

## 100 million documents with the least memory

The targets at 13 B a document and 256 MiB were 12,000 writes/s with a read p99 of 50 ms, and 5 s from `kill -9` to a fresh root under load. **The write rate is missed**, and the read p99 is met.

```sh
SCALE=0.05 MEMORY=1500MiB REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 STOP_SIGNAL=KILL INTERVAL=15 benchmarks/disk.sh data \
  --samples 0 --read-rate 2500 --write-rate 12000 --warm-up 25s --duration 30s --run N --json
```

N is 0, 1 and 2, so that no run repeats the random streams of an earlier one. The rows are in the order of the runs. Every run served 2,495 to 2,499 feeds/s, no read failed, no call timed out, and no answer was compared
with the reference model. The vCPUs waited under 0.2 s for the host's. Reads and KB are those of the first three intervals of 15 s, warm-up included. Disk and the largest resident memory are from all intervals.

| Commit | Writes/s | Feeds per CPU second | Cores | Read p99, ms | Write p99, ms | Refused | Reads a write | KB a write | GB on disk | Resident MB | Ready, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 57db603 | 5,561 | 456 | 5.5 | 70 | 3,490 | 194,364 | 20.3; 14.3; 15.7 | 16.4; 17.0; 17.2 | 24.1 | 1,434 | 2.3 |
| f14d0d81 | 7,598 | 451 | 5.5 | 21 | 2,146 | 130,779 | 6.4; 6.5; 6.5 | 2.5; 4.1; 4.9 | 24.5 | 1,495 | 2.6 |
| 57db603 | 3,674 | 478 | 5.2 | 64 | 5,210 | 253,841 | 25.6; 20.1; 20.7 | 16.7; 18.4; 18.2 | 28.9 | 1,439 | 4.2 |
| f14d0d81 | 7,147 | 464 | 5.4 | 20 | 2,245 | 143,565 | 8.1; 7.4; 7.0 | 5.1; 5.4; 5.8 | 26.7 | 1,536 | 2.7 |
| 57db603 | 3,425 | 501 | 5.0 | 73 | 5,374 | 258,932 | 50.4; 38.5; 30.7 | 19.7; 21.0; 21.5 | 30.5 | 1,444 | 4.3 |
| f14d0d81 | 6,545 | 462 | 5.4 | 20 | 2,064 | 159,125 | 8.7; 7.9; 7.5 | 6.1; 6.4; 6.5 | 28.9 | 1,550 | 3.1 |

The pairs have ratios of 1.37, 1.95 and 1.91. The setting is 1,573 MB. The bulk load took 126 s and left 23.3 GB, against 154 s and 20.4 GB, in one run each.

- **This is no steady state.** Each run of f14d0d81 took 6 to 8% fewer writes than the one before, its bytes a write were still rising, and its files grew by all that it wrote, so the cleaner had reclaimed little or nothing.
- **Feeds per CPU second are lower than with pages** in each pair, because the replica spends more cores on more writes.
- ***Ready* is the time from the start of the process until `/ready`.** The first pair starts from the bulk load. The others follow a `kill -9` just after the generator of an overloaded run had ended, and had no load
  during the recovery. So these runs do not verify the target for a recovery under load, and f14d0d81 then took only 5,664 and 5,319 writes/s in its first 15 s.

## Open

1. The targets of 2.0 reads a write and 2.5 cores are missed. A like of a cold post still costs three loads; [smaller paths](cache-admission.md#the-baselines-memory-and-its-roofline) would let more of them hit.
2. There is almost no spare capacity at 20,000 writes/s, so a backlog lasts, and [an overload lowers the rate](cache-admission.md#open).
3. No run was long enough for the deltas to fill their budget, and the files were still growing.
4. 57db603 has run alternately with this version only with the least memory, and not with the baseline command.
