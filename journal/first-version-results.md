# Results of the first version

These were measured on the store over Pebble, on commit 5e0c62b and earlier ones, and have not been repeated. The machine was a 32-vCPU AMD EPYC KVM guest with
125 GiB, shared by four replicas and the generator. Unless stated, the workload was `large-app.json` at scale 0.01, all in memory. The baseline is commit e65f094.

## Against the baseline

    proofjoin bench --replicas 4 --workload workloads/large-app.json --scale 0.01 --memory 24GiB --read-replicas 1 \
        --write-rate 20000 --read-rate max --warm-up 30s --duration 20s

The [baseline](baseline.md) and `5e0c62b` alternated, each run on a new cluster, at the read rate at which its search ended.

| Three runs each | Baseline | `5e0c62b` |
|---|---|---|
| Feeds/s | 52, 1,515, 2,103 | 2,527, 12,354, 10,598 |
| Feeds per server CPU second | 14, 266, 316 | 570, 1,990, 1,696 |
| Acknowledged writes/s | 22,669, 20,590, 20,324 | 19,884, 20,041, 20,019 |
| Read p99, ms | 43, 1,114, 140 | 12, 21, 37 |
| Write p99, ms | 1,483, 1,688, 688 | 754, 309, 676 |
| Cores of the reading replica | 3.6, 5.7, 6.6 | 4.4, 6.2, 6.3 |
| Resident memory of that replica, GB | 27.5, 27.6, 27.4 | 15.2, 15.1, 15.7 |
| Proof bytes, median | 84,991, 92,671, 92,671 | 6,431, 6,623, 6,591 |
| Verification, µs | 1,573, 1,319, 1,303 | 266, 247, 258 |
| Wait of the vCPUs for their host in the whole run, s | 567, 313, 185 | 626, 140, 23 |

By the medians, that is 6.4 times the feeds per CPU second and 7.0 times the rate. The host was busier during the baseline's runs, which
favors those ratios. Against the baseline's best run, the medians are **5.4 times the feeds per CPU second** and 5.0 times the rate.

- The first pair had the busiest host. The baseline failed calls in every trial, so its search ended at the floor of 50 feeds/s.
  `5e0c62b` failed none, but its trials at 3,000 and 4,000 feeds/s had a p99 of 73 to 197 ms.
- The baseline's other two searches found no rate with p99 <= 50 ms over 20 s.
- No call failed in the reported 20 s of any run. A write rate above the offered one includes a backlog from before the measurement.

## One replica under 20,000 writes/s

    WARM_UP=3 benchmarks/scenarios.sh workloads/large-app.json 0.01 24GiB \
        {plain,plain,plain,viral-0,viral-50000,viral-300000,uniform,small,viral-300000,viral-0,viral-50000,plain}:2500:20000

One replica serves 2,500 feeds/s. The scenarios take turns in runs of 20 s on two clusters, after a cluster's first minute, when compaction
has begun. The runs with TLS, and two of the first row, each had a new cluster: `bench --replicas 4 --warm-up 70s --duration 20s`, with
and without `--tls`. Figures are medians with their ranges. No call failed.

| Scenario | Runs | Cores of the reading replica | Read p50, ms | Read p99, ms | Read p99.9, ms | Write p99, ms | Proof median, KB | Verify, µs |
|---|--:|---|--:|---|---|---|--:|--:|
| The workload as it is | 5 | 3.8 (3.8-5.1) | 1.7 | 9.9 (9.5-12.7) | 21 (14-41) | 219 (207-428) | 6.6 | 268 |
| No viral post | 5 | 4.1 (3.2-4.5) | 1.6 | 9.3 (9.2-10.6) | 17 (15-18) | 214 (207-274) | 6.4 | 268 |
| 50,000 likes a minute, in a third of the sessions | 5 | 3.7 (3.3-4.3) | 1.6 | 9.1 (8.6-10.2) | 18 (13-30) | 205 (203-211) | 9.4 | 274 |
| 300,000 likes a minute | 5 | 3.6 (3.5-4.5) | 1.6 | 8.9 (8.4-13.6) | 14 (12-22) | 238 (199-279) | 9.5 | 276 |
| All topics equally often | 2 | 3.9, 4.7 | 1.9 | 10.4, 10.4 | 16, 17 | 215, 299 | 31.5 | 492 |
| Pages of 20 | 3 | 3.4 (3.4-3.7) | 1.3 | 8.6 (8.3-9.3) | 13 (13-16) | 208 (207-270) | 3.0 | 84 |
| TLS | 3 | 4.4 (3.9-4.8) | 1.8 | 10.8 (9.8-11.6) | 31 (23-32) | 239 (223-823) | 6.6 | 281 |

- A replica that serves no reads takes 2.4 to 4.7 cores in these runs, so **the writes are most of the cost**.
- With 300,000 likes a minute, the median write p99 is 11% higher than without a viral post. On one of the two clusters alone it is 25%
  higher; the two runs between its slow ones, of other scenarios, were as slow.
- **The table needs a quiet host.** It omits the first eight runs on one cluster, in a series whose vCPUs waited 2,056 s for their host,
  against 49 s in the other. They had a read p99 of 35 to 1,720 ms and a write p99 of 354 to 4,325 ms, and 25,711 writes failed in one.

## The highest rates

    proofjoin bench --replicas 4 --workload workloads/large-app.json --scale 0.01 --memory 24GiB --read-replicas 1 \
        --read-rate 1000 --write-rate 30000 --warm-up 60s --duration 30s

Each figure is one run on a new cluster.

| Offered writes/s | Acknowledged writes/s | Failed writes | Write p99, ms | Read p99, ms | Cores of a replica |
|---|--:|--:|--:|--:|--:|
| 30,000 | 29,893, 29,893, 29,975 | none | 444, 492, 672 | 13, 14, 12 | 4.4-5.3 |
| 35,000 | 35,239 | none | 1,737 | 16 | 4.9-5.3 |
| 40,000 | 32,362, 38,305 | 18%, 1.9% | 5,964, 5,112 | 21, 17 | 4.8-5.6 |
| 60,000, in a cluster's first 25 s | 51,091 | 4.5% | 8,716 | 13 | 5.3-5.6 |

These runs predate the [block pipeline](block-pipeline.md): their limit was one stage that executed and hashed blocks in turn, while a
replica used under 6 cores. `block_commit_seconds`, and the rest of `block_execution_seconds`, show how busy the two stages are now.

**Reads are limited by the shared machine**, as far as these runs show, to the [10,598 and 12,354 feeds/s](#against-the-baseline) above, and to 2,527
on a busy host. At the two higher rates, the reading replica takes 6.2 to 6.3 cores, each other replica 3.1 to 3.3, and the generator, which
verifies every feed, 6.8 to 7.4. With 18,000 feeds/s offered to an earlier commit, one replica served 15,063
on 7.6 cores, or 1,971 per CPU second, with a p99 of 5 s; all processes then took 28 of the 32 vCPUs. [fleet.md](fleet.md) has the rates of
replicas on machines of their own.

## A lagging or dying replica

    export DURATION=10 WARM_UP=4 REPLICA_PROCESSORS=2
    benchmarks/scenarios.sh workloads/large-app.json 0.0005 2GiB spread:17500:5000 lag:2500:20000 lag-leader:2500:20000 kill:17500:5000

Four replicas and the generator share 8 pinned vCPUs of the guest, with reads on all replicas. `kill-leader` and `pause` each follow `spread`
on a new cluster. The peak of this setup is 25,000 feeds/s at 5,000 writes/s (`spread:max:5000`), and the generator limits it, so at 70% of
it a replica uses only about 0.65 cores. Each row is three runs. No call failed and no answer was wrong.

| Fault | Feeds/s | Writes/s | Read p99, ms | Write p99, ms |
|---|--:|--:|---|---|
| None | 17,500 | 5,000 | 23, 13, 12 | 168, 156, 161 |
| A follower is killed | 17,500 | 5,000 | 9, 24, 17 | 145, 168, 151 |
| The leader is killed | 17,500 | 5,000 | 14, 14, 43 | 1,196, 1,204, 1,204 |
| A follower stops without closing its connections | 17,500 | 5,000 | 13, 30, 15 | 216, 766, 154 |
| A follower executes 3 s late | 2,500 | 20,000 | 32, 56, 13 | 281, 299, 222 |
| The leader executes 3 s late | 2,500 | 20,000 | 31, 49, 32 | 385, 297, 272 |

For a replica that dies, read p99 is that of the worst second among the one of the fault and its two neighbors. The other figures cover the
whole run. Two runs had a slow second well before their fault, of 328 ms and of 5.2 s, whose cause was not established.

## Roofline

The limits are estimates from unit costs on this machine. The measured costs are shares of [profiles](performance.md).

| One feed of 51 KB | Limit, µs | Measured, µs |
|---|--:|--:|
| HTTP and sending, and waking a thread | 20 | 27 |
| The executor | not estimated | 8 |
| Finding the entries: about 600 cache misses, eight at a time | 8 | 21 |
| Encoding the proof: one copy at 10 GB/s | 5 | 19 |
| Total | 33 | 75 |

That is one replica on 2 pinned vCPUs at 2,500 feeds/s and scale 0.002, without writes: 73 to 76 µs in three runs on a quiet machine,
and 174 to 223 µs while its other vCPUs were busy. The prover is [bound by instructions and branches](read-path.md) more
than by memory. `go test ./internal/store -run none -bench ProveFeed` times it alone, also with even topics and pages of 20.

| One write, of 7.4 index entries | Limit, µs | Measured, µs |
|---|--:|--:|
| One Ed25519 signature in a batch | 19 | 25 |
| About 100 hashes, and 26 KB of page copies | 14 | 70 |
| 1.2 KB to disk, once; measured with compaction | 3 | 15 |
| Execution | not estimated | 14 |
| Intake, receipts, consensus, scheduling and collection | not estimated | 26 |
| Total | 36 | 150 |

The write's costs are from 10 s of the reading replica at 2,500 feeds/s and 20,000 writes/s, less its feeds, which cost about 180 µs each there.
Compaction comes in bursts, and took nearly five times as much in another 10 s. At the limits, 20,000 writes/s would cost 0.7 cores. With
the measured 3 cores, even feeds of 75 µs would reach 8,500 per CPU second only at 70,000 feeds/s on one replica (an extrapolation).

**Cache misses and compaction make up most of the distance.** A write copies 17 pages that are in no CPU cache, and a miss costs 300 to
500 ns in these guests. Compaction starts after about a minute and then writes five bytes for each byte of a checkpoint.
[journal/page-memory.md](page-memory.md) has what was tried.
