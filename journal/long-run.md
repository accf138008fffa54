# An hour under writes

## Problem

No run had lasted 30 minutes. Short runs slowed as their deltas grew, and [the cleaner](node-cleaner.md) had only been seen with 14 million documents.
The question was whether disk, memory, reads a write and latency level off relative to the live data, at 20,000 writes/s and 2,500 feeds/s with 64 B for each document of the final size.

## Method

```sh
SCALE=0.025 MEMORY=7000MiB REPLICA_CPUS=0-7 GENERATOR_CPUS=8-12 benchmarks/disk.sh data \
  --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 1s --duration 3600s --json >run.json
benchmarks/plots/intervals.py run.json data/counters.jsonl >benchmarks/reports/long-run.csv
benchmarks/plots/plot.py intervals benchmarks/reports/long-run.csv --output docs/images/long-run.svg \
  --title 'One replica, offered 20,000 writes/s and 2,500 feeds/s'
```

**One run**, of commit 15f20b05, on a 32-vCPU Intel Xeon guest at 2.8 GHz. Its counters were sampled from `/metrics`, because `disk.sh` did not record all of them yet. Every feed was verified, and none was compared with the reference model.
**Builds and tests shared the other 19 vCPUs**, at load averages of up to 100 and more, and the host withheld up to 4.5 of the run's 13 (*steal*). So trust the sizes and counts, and not the rates.
The memory was sized for the 115 million documents of a run that holds its load. This one ended with 94.8 million, so it had 77 B for each.

## Result

![Rates, latency, disk and memory over an hour](../docs/images/long-run.svg)

The plot has every 30 s. Sizes are those at the end of each row. The read p99 is the median over its seconds.

| Minutes | Million documents | Writes/s | Steal, vCPUs | Read p99, ms | Reads a write | KB written a write | State, B a document | Log, GB | Index, MiB | Cache, MiB | Resident, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0-10 | 56.5 | 11,525 | 1.3 | 70 | 1.29 | 2.9 | 339 | 1.4 | 1,050 | 5,896 | 6,638 |
| 10-20 | 62.8 | 11,256 | 0.8 | 86 | 1.49 | 4.1 | 343 | 2.7 | 1,176 | 5,896 | 6,674 |
| 20-30 | 70.9 | 14,386 | 0.1 | 49 | 1.57 | 4.0 | 324 | 4.5 | 1,320 | 5,896 | 6,714 |
| 30-40 | 77.5 | 11,604 | 0.7 | 59 | 1.83 | 4.0 | 333 | 5.9 | 1,479 | 5,916 | 6,732 |
| 40-50 | 86.2 | 15,493 | 0.2 | 41 | 1.84 | 3.9 | 325 | 7.7 | 1,669 | 5,996 | 6,834 |
| 50-60 | 94.8 | 15,209 | 0.3 | 45 | 1.96 | 4.1 | 321 | 9.6 | 1,844 | 6,058 | 6,898 |

| Target | Measured | |
|---|---|---|
| 20,000 writes/s | 13,248, and the rest were refused. The commit stage was busy for about 90% of the time | **Missed** |
| Read p99 of 20 ms; write p99 of 500 ms | 2.7 s; 2.8 s. 49,235 of 9.0 million reads failed | **Missed** |
| 3.5 cores | 6.1 | **Missed** |
| 350 B on disk for each document | 237 after the load, and 320 to 348 from minute 5 on, while the replica wrote 184 GB | Met, without the log |
| 4.5 KB written a write | 3.9 to 4.1 from minute 10 on | Met |
| 2.0 reads a write | 1.96 in the last ten minutes | Met at 77 B a document, and still rising |
| Resident memory within `memory` | At most 6,907 of 7,000 MiB | Met, but it did not level off |

- **The rate did not decay.** It followed the other work. In minutes 28 and 42, when that paused, the replica took the whole load, at a read p99 of 14 and 22 ms and a write p99 of 300 and 483 ms.
- **The failed reads and the seconds of latency are probably the generator's.** In each interval with more than 50 failures, its 5 vCPUs were busy or stolen for 4.1 to 4.9, while the replica's mean time for a query was 6 to 13 ms.
  The longest gap between certificates was 0.9 s, so the stalls that the earlier runs could not rule out did not occur.
- **Reads a write follow the memory for each document**, which fell from 147 to 77 B, and not the age of the state.
- **The log did not level off**, because it keeps 90 minutes. It grew by 200 B a write, and so adds up to 22 GB at the full rate.
- **The index took 11 B a document after the load, and 20 at the end.** The deltas stayed below their budget, so the evictor's merge of them is still unmeasured.
- **Background work is cheap.** In profiles of minutes 5, 30 and 55, checkpoints took 4 to 6% of the CPU time, eviction 4 to 5%, the cleaner's sweep under 1%, and the garbage collector about 1%.

## The cache outgrew its limit

From minute 41 the cache grew by 8 MiB a minute, to 121 MiB above its limit of 5,937, although a tenth of it was free. The process would have passed `memory` after about a quarter of an hour more (extrapolated).

I first suspected that long-lived deltas had fragmented the arena of large blocks. The arenas' counters showed otherwise: that one stayed at 5,168 MiB with 550 free, and the arena of inner nodes and stubs took new chunks.
A growing index displaces cached leaves, but their eviction empties no chunk. No short run could show it, because the cache first has to fill, and the index to grow by more than the slack.

| Option | Synthetic heap with a limit of 64 MiB, two fifths of which turn into small blocks |
|---|---|
| No change | 84 MiB |
| **The small arena takes free extents of the other, once the heap is at its limit** ([baseline-cpu.md](baseline-cpu.md)) | At most 66 MiB. A chunk that has given an extent is never released |
| The same with loans of at least 2 KiB, which a coalesce returns | At most 66 MiB, and every chunk can be released. It needs the owner of each chunk. Its first version looped forever once an arena had only loans. Not kept |

The hour was not repeated with that change. A run of 10 minutes at 69f0e6fe grew 3.7 million documents to 9.3 in 700 MiB, beside other work, at 9,959 writes/s. Its resident memory stayed at 637 to 647 MB from the second minute on.
The old code did not have that run, so it shows the bound and not the gain.

## The aged state with the least memory

Two runs without feeds, of 195 and 135 s, took 17,457 and 16,917 writes/s and brought the directory to 100.2 million documents. Then `memory` was set to 1,500 MiB, which is 13 B a document plus 256 MiB.
These are single runs of commit 204d7adc, with the same vCPUs and neighbors.

**The merge** of the leaves ran without load. It took 175 s, wrote 35 GB, and shrank the index from 2,130 to 451 MiB. The files grew by at most 14%, and ended at 309 B a document.
The process started at 2,516 MiB and stayed at 1,925, [as is known](index-size.md#open), so it was restarted.

```sh
SCALE=0.025 REPLICA_CPUS=0-7 GENERATOR_CPUS=8-12 benchmarks/disk.sh data \
  --samples 0 --run 3 --read-rate 2500 --write-rate 12000 --warm-up 30s --duration 300s --json
```

| Target | Measured | |
|---|---|---|
| 12,000 writes/s | 2,397, on 5.6 cores. The intervals of 30 s without steal had 2,600 to 4,100 | **Missed** |
| Read p99 of 50 ms | 2.2 s, and 43 ms in the median second. 3,541 of 750,000 reads failed | **Missed** |
| Resident memory within 1,500 MiB | At most 1,400 | Met |
| 5 s from `kill -9` to a fresh root, under load | `/ready` after 3.2, 3.0 and 2.9 s. Within 4.2 s, the generator verified thousands of feeds a second, of roots with a p99 age of at most 1.2 s | Met |

A write took 10 to 18 reads, feeds included, against 6 to 9 on [a freshly loaded state](store-comparison.md#100-million-documents-with-the-least-memory) on an idle AMD guest, which took about 7,000 writes/s.
Loads of leaves had 43% of the CPU time, and checkpoints 3%. The feeds' reads are spread over fewer writes here, so **this does not separate the age from the machine.**
The index grew from 471 to 543 MiB, of a cache of about 1,100, so the run had not reached a steady state.

Of each restart, 0.6 to 0.9 s opened the index, and 2 s were a sole voter's wait, which hid the replay. The replica then took about 5 s to reach its former write rate.
Checkpoints came every 1 to 2 s in this run. In the hour they came about every 7 s, so a restart with 64 B a document replays more. That was not measured under load.

After those three kills, `proofjoin check` confirmed the certificate and every hash of the 101 million documents. It was stopped after 312 s, before its checks of the indexes and of the log.

## Open

- The hour on an idle machine, with the fix of the cache, and for longer than the log's retention.
- An aged and a fresh state with the least memory, in alternating runs on one machine.
