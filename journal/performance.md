# Tuning the whole replica

## Problem

The [baseline](baseline.md) served about 310 feeds per server CPU second, with stalls of over a second, and a cluster that got
its load from the first second stayed overloaded. The join index made feeds cheaper and writes dearer. With it, a replica on
4 cores executed only about 10,000 writes/s.

All runs use Kuroshio on a 32-vCPU AMD EPYC KVM guest with 125 GiB. **Loaded** means one replica and its generator on a
machine with a load average of 35 to 100 from other work, where only large differences and the shares of a profile mean
anything. **Quiet** means four replicas and the generator on a machine that ran nothing else, on a host with other tenants.
Most figures here are single runs, and several changes were measured only together; each section says which.

## Cold start: page loads

Loaded, scale 0.01, 20 GiB, 2,500 feeds/s and 20,000 writes/s offered: the replica executed about 5,000 writes/s, and 40% of
its CPU time went to loading pages. Two thirds of a load was Pebble's point lookup. After 70 s only 4.9 of 9.2 GB were cached.
The preload used the same lookups on a quarter of the processors, and took the trees in name order, so it began with the
three trees of likes.

It now reads each 4 MB subtree through one Pebble iterator, on half of the processors, smallest trees first.

| Loaded, scale 0.01 | Pages loaded each second | Goroutines | For each goroutine |
|---|---|---|---|
| Point lookups, beside traffic, demand loads included | 43,000 | 2, and the readers | |
| Iterator, no traffic | 178,000 | 6 | 30,000 |

The two rows differ in more than the iterator, so this is not its own gain. Loading everything now takes 32 s there. The
status reports `preloading`, and `bench` waits for it. Readiness does not wait: a restarted replica is correct at once, and a
cluster that lost power should not stay down for a minute. So a cold replica under full load still falls behind.

## Page faults and huge pages

That first run also took 4.1 million page faults, and in these guests the first write to a page costs 8 to 70 µs. The heap now
asks for transparent huge pages, and is grown to its working size after the preload.

| Loaded | Small pages | Huge pages |
|---|---|---|
| Page faults each second under writes, while the heap grows | 80,000 | 2,700 |
| Proving a feed, scale 0.005, four runs side by side, µs | 168, 181, 189, 232 | 148, 158, 161, 194 |

My first prefault failed. It ended with a forced collection after the runtime's own, and within ten seconds the resident size
had fallen from about 21 GB to 13 GB: the runtime retains only what was in use at its last collection. The same rule means that a
replica that is idle for two minutes releases the memory again.

## Stalls: the garbage collector

Sampling a replica every 200 ms showed that each stall of execution coincided with a mark phase, and none with a checkpoint.
A write allocates about 36 KB, mostly page copies, so a collection comes every 8 to 20 s. Marking follows every child pointer
of every inner page, also those of retained old heights, and each one is a cache miss.

| Loaded | Mark phase | Marking by allocating goroutines | Write p99 |
|---|---|---|---|
| The runtime's trigger, 11 GB live | 1,369 ms | 2,354 ms | 7,569 ms |
| The runtime's trigger, 2.2 GB live | 677-718 ms | 4-1,096 ms | 2,040 ms |
| Started with a fifth of the headroom left, 2.4 GB live | 245-469 ms | 0-57 ms | 639-946 ms |

The middle column is the change's own effect. The last row also has huge pages, parallel commits and 32 processors in place of 8.

All replicas allocate alike, so a fixed trigger should make a whole quorum collect at once. The trigger is now random, between
60% and 85% of the headroom. Quiet, in the first 20 s at 2,500 feeds/s and 20,000 writes/s, write p99 was 545 ms before and
332 ms after, and read p99.9 29 and 18 ms: one run each.

I expected idle mark workers on 32 processors in each of four processes to be the remaining cause, and tried `GOMAXPROCS=8`.
It was worse: read p99 30.5 against 10.9 ms, write p99 713 against 332 ms, and 4.2 against 3.8 cores.

## The cost grows during the first minutes

Quiet, a replica that serves no reads used 3.1 cores in a cluster's first run, 4.2 in the second, and about 5 later. I blamed
compaction, and raised Pebble's base level from 32 MB to 1.5 GB so that the last level would be rewritten less often. The
second run then took 4.3 cores, so the change was dropped. Profiles of three consecutive 25 s at 15,000 writes/s, loaded, show two causes:

| CPU seconds | First | Second | Third |
|---|---|---|---|
| Compaction | 3.6 | 7.1 | 12.3 |
| Marking | 9.5 | 12.9 | 13.6 |
| Updating pages | 19.3 | 20.0 | 20.4 |
| Total | 73.1 | 83.5 | 90.1 |

Neither is solved. Any figure from a new cluster, the baseline's too, is better than the steady state.

## Smaller changes

- **Parallel subtrees.** A commit took as long as its slowest tree. A page with 1,024 or more changes below it now updates its
  children on separate goroutines. Not measured alone. It cannot save CPU time, and on the quiet machine CPU time was the limit.
- **The generator** spent 8% of its time growing the stacks of new goroutines and 5% collecting a heap of tens of MB. It now
  reuses its readers and holds 256 MB of ballast. Quiet, at 2,500 feeds/s and 20,000 writes/s, reuse took it from 2.60 to 2.47 cores.
- **Checkpoints** now count the longer of a block's signature check and execution toward the replay time, not their sum. Not measured alone.
- **Pins in the primary index** took the p99 proof under live writes from 101,887 to 74,239 bytes.

## A lagging leader

With one replica executing 3 s late, 20,000 writes/s fell to 2,632 while the replicas were idle. Choosing the replica showed that a
follower is harmless and the leader is not: it paces blocks by its own certificates, and the delay equals `maxExecutionLag`, so it
never hands over. With that constant at 2 s, a leader lagging by 3 s failed no call at 8,000 writes/s (write p99 664 ms), and the
consensus tests pass. The change is not applied, because it has not been through the fault runs. It also only moves the threshold; pacing by
the quorum's execution would remove the cause.

## Where the time is now

Loaded, scale 0.002, everything cached, one replica. A write, of 157 µs:

| Part | Share |
|---|---|
| Copying and hashing pages | 30% |
| Signatures | 17% |
| Compaction, and checkpoints | 9% and 4% |
| Execution, without the commit | 13% |
| Marking and sweeping | 8% |
| Intake, receipts, scheduling and the rest | 19% |

A feed, of 237 µs:

| Part | Share |
|---|---|
| Encoding the proof | 32% |
| Finding the entries in the trees | 20% |
| The executor | 11% |
| Sending | 11% |
| Waking and parking threads | 15% |
| HTTP and the rest | 11% |

No function has more than 8% of a write's profile, and apart from system calls none has more than 8% of a feed's.

## Considered and not built

- **Recycling pages outside the Go heap** would remove allocation, marking and sweeping, about a fifth of a write, and with them the
  stalls. But every key and value that a reader holds points into a page, so one missed reference would be a wrong answer.
  [page-memory.md](page-memory.md) later built it, and removed the prefault and the early collections described above.
- **Copying child pointers without write barriers** helps only during a mark phase, and relies on the collector's internals.
- **Reusing encoded fragments** would help the first page of hot topics only until their next like, which is nearly every block.
- **A block interval of 200 ms** would share more upper pages, but adds up to 100 ms to each write.
- **Dropping the stored hashes of short entries' pages** would save an estimated 1.6 of 9.2 GB, and make each lookup of a viewer's
  like rehash a page.

## The steady state on an idle guest

Commits 5b5307e to 48b18f2, four replicas and the generator on 32 vCPUs, scale 0.01, 24 GiB each.

**Steal time decides the tail.** One series of sixteen runs at 2,500 feeds/s and 20,000 writes/s had a read p99 of 35 to 1,720 ms in its first
eight runs and 8.6 to 13.6 ms in the rest, and its vCPUs waited 2,056 s for the host. A second series,
with 49 s of waiting, had 8.3 to 10.9 ms from its first run on. `scenarios.sh` now prints each run's steal time.

One profile of the reading replica at that load, 34.5 CPU seconds in 10 s:

| Part | CPU seconds |
|---|--:|
| Commits: copying and hashing pages | 13.9 |
| Of that, allocating pages, mostly the first store to one | 3.7 |
| HTTP, with 25,000 feeds and the intake of writes | 5.1 |
| Signatures | 4.9 |
| Compaction; 9.0 and 7.4 in two other profiles, three quarters of it in `write` | 1.9 |
| Execution's own goroutine, and its parallel chunks | 1.5, 1.3 |
| Checkpoints | 1.2 |
| The scheduler | 1.2 |

The execution stage was busy 48% of the time. With 50,000 and 60,000 writes/s offered to that cluster in its fourth minute, it was busy 98% and 94% of
the time and executed 43,000 and 22,000 writes/s, on under 6 cores. In the second case, clearing the headers of new pages took 7.6 of 58 CPU seconds,
which suggests page faults on memory that the guest had never used.

| Tried | Result |
|---|---|
| `GOMAXPROCS=6` for each replica, on a second cluster in the same guest | Worse in the one profile that the run left: 9,700 writes/s on 4.8 cores, 10.4 s of them clearing page headers. The run hit its time limit, and its steal time was eight times as high. |
| `GOGC=800` for the generator, in case its collections limit the read rate | Inconclusive: steal time varied from 1.4 to 9 cores between the runs, and no run of either setting held 13,000 feeds/s beside the writes |

In those overloaded runs the replica built 99.5% of its responses within 12.8 ms of reading the request, while the generator saw a p99 of seconds.

## The peer comparison, repeated

The same command ran twice on the same guest, each time with nothing else running in it. The second run was slower for every system, although the peers'
code had not changed. Other tenants of the host are the likely cause; that was not measured.

| | aee9b82 | 5e0c62b |
|---|--:|--:|
| Build a feed, µs: proofjoin, go-ethereum trie, Pebble | 35, 743, 180 | 77, 1,925, 543 |
| Ratio to those two | 21, 5.1 | 25, 7.1 |
| Verify, µs: proofjoin, go-ethereum trie | 119, 976 | 216, 1,972 |
| Ratio | 8.2 | 9.1 |
| Likes/s with the peers' indexes: proofjoin, the best verified peer | 88,601, 44,707 | 38,863, 25,461 |
| Ratio | 1.98 | 1.53 |

So the higher ratios of the reads show no gain. The lower ratio of the likes could have been a regression, so the two commits alternated with
`-systems proofjoin-peer-indexes -scale 0.25 -feeds 100 -blocks 10` on 2 pinned vCPUs of a busy guest. aee9b82 applied 43,208, 48,500 and 51,026 likes/s, and
5e0c62b 46,065, 47,402 and 48,022, which shows none at that scale.

## The peers, with the node store

Commit 8327606e, on a 32-vCPU AMD EPYC guest. [performance.md](../docs/performance.md#peers) has the commands and the table of feeds. To save time, the run with 5 million documents had vCPUs 0 to 11, while the others
loaded the stores on disk and then ran the likes with 750,000 documents. That overlapped its first two read runs, and may explain some of the ranges. The runs on disk had the machine to themselves.

| Likes/s in memory, median and range | 750,000 documents, 10 blocks | 5 million, 2 blocks |
|---|--:|--:|
| proofjoin, bundled schema | 37,765 (35,912-37,896) | 37,549 (22,232-39,169) |
| proofjoin, the peers' indexes | 72,207 (51,879-76,482) | 60,622 (49,721-66,039) |
| IAVL, separate counts | 33,889 (32,607-41,919) | 31,744 (27,110-33,450) |
| IAVL, counts in the page | 37,358 (33,981-41,541) | 23,200 (17,593-26,946) |
| go-ethereum trie, separate counts | 31,099 (26,665-39,021) | 22,117 (17,727-26,666) |
| go-ethereum trie, counts in the page | 22,893 (22,425-28,619) | 11,409 (10,956-19,263) |
| Pebble, separate counts | 304,751 (166,586-334,190) | 376,263 (345,181-397,147) |
| Pebble, counts in the page | 152,589 (137,007-157,902) | 178,225 (148,060-190,941) |

| On disk, runs 1; 2; 3 | Likes/s | CPU µs a like | KB read a like | KB written a like | Peak resident MiB | GB on disk |
|---|--:|--:|--:|--:|--:|--:|
| go-ethereum's path database | 20,642; 24,731; 21,805 | 300; 248; 281 | 4.6; 5.0; 5.0 | 4.6; 4.6; 4.6 | 1,251; 1,163; 1,314 | 0.7; 0.5; 0.6 |
| proofjoin, bundled schema | 8,345; 9,540; 7,859 | 392; 344; 454 | 40; 42; 43 | 0.9; 1.4; 2.0 | 1,151; 1,143; 1,185 | 12; 13; 13 |
| proofjoin, the peers' indexes | 20,807; 21,089; 22,598 | 126; 125; 123 | 7.1; 7.3; 7.4 | 0.2; 0.2; 0.3 | 1,016; 1,028; 1,019 | 5.1; 5.2; 5.4 |

**The peer wins on disk**, by 2.6 times against the bundled schema. Its files are smaller than its memory, because it stores only likes and counts, so the comparison gives it no real shortage of cache.
Ours take 12 GB, about 600 B a document, against 237 after `cluster init`; that difference was not traced. With the peers' indexes the rates are equal, at less than half the CPU time.
So the cost is the join index: a like loads the leaves of its post's copies.

## Figures of the page store

The manual had these until the node store's replaced them. A figure that names no commit was measured between the releases cc41a0b and bbfbd88. The machine is a 32-vCPU AMD EPYC KVM guest with 125 GiB unless stated.

### Feeds under 20,000 writes/s

    proofjoin bench --replicas 4 --workload workloads/large-app.json --scale 0.005 --memory 16GiB --read-replicas 1 \
        --write-rate 20000 --read-rate max --warm-up 12s --duration 8s --samples 200

Four replicas and the generator share an otherwise idle machine, and one replica serves the reads. Each column is **one short run** at commit 1a25691, on a new cluster.
No call failed, and no answer that was compared with the reference model was wrong.

| | Highest read rate with p99 <= 50 ms | `--read-rate 2500` |
|---|--:|--:|
| Feeds/s | 20,272 | 2,490 |
| Feeds per server CPU second | 3,967 | 1,014 |
| Cores of the reading replica; of another | 5.1; 2.1 | 2.5; 2.0 |
| Read p99; p99.9, ms | 15; 22 | 11; 18 |
| Write p99, ms | 230 | 201 |
| Verification, median, µs | 213 | 216 |

The first version (cc41a0b) served 2,163 to 2,261 feeds per CPU second at 13,613 to 15,840 feeds/s, and took 3.0 to 3.2 cores at 2,500 feeds/s. Those were three longer runs on another
guest of this size, and did not alternate with these.

- **A feed costs about 150 µs** at the highest rate, against a limit of 33 µs for sending it, 600 cache misses and one copy. [Writes](#writes) take the other two cores.
  `go test ./internal/store -run none -bench ProveFeed` times the prover alone.
- **The machine bounds the rate**, because the generator takes about 440 µs a feed, half of it to verify. The first version's generator was also limited to 64 calls in flight, and this one to 256.
  A higher rate spreads the cost of the writes over more feeds, so part of the gain is the generator's.
- **This scale favors [shared proofs](../docs/serving.md#the-path-of-a-request).** With its 1,000 topics, about half of the reads at the highest rate reuse one, and with 200,000 topics 15% would
  ([simulated](read-path.md#shared-proofs)). At that rate, almost no response is a delta.

With `--read-rate 18000 --warm-up 10s --duration 10s`, three runs of this version alternated with three of 57db603. No call failed, and no compared answer was wrong.

| | This version (f14d0d81) | 57db603 |
|---|--:|--:|
| Feeds per server CPU second | 3,720 to 3,802 | 3,527 to 3,842 |
| The same with `--replicas 1` | 3,611 to 3,856 | 3,581 to 3,865 |
| Cores of a follower that serves no reads | 1.9 to 2.0 | 2.2 to 2.4 |
| Read p99, ms | 41 to 47 | 27 to 178 |
| The same with `--replicas 1` | 20 to 79 | 18 to 81 |
| Write p99, ms | 234 to 247 | 238 to 432 |
| Verification, median, µs | 210 to 215 | 228 to 233 |

One HTTP/2 connection of the Go SDK carried at most about 5,300 feeds/s on a busy Intel guest (Ice Lake).
[The journal](feed-cpu.md) has every run, and the profiles with TLS and for other pages.

TLS and even topics were measured only at a low fixed rate, with one replica and its generator on 3 vCPUs of a busy guest, on tmpfs. The versions alternated, with three seeds. No call failed.

    proofjoin bench --replicas 1 [--tls] --workload FILE --scale 0.001 --memory 4GiB --read-rate 1500 --write-rate 2000 --duration 8s --samples 200

| | First version | Commit b03c288 |
|---|---|---|
| TLS: feeds per server CPU second | 1,860, 2,113, 2,056 | 2,397, 2,226, 2,295 |
| TLS: verification, median, µs | 340, 301, 307 | 240, 243, 242 |
| Only topics, all equally often: feeds per server CPU second | 1,808, 2,304, 1,775 | 2,374, 2,427, 2,014 |
| The same: verification, median, µs | 494, 416, 504 | 297, 293, 330 |

A viral post and a lagging or dying replica were last measured [on the first version](first-version-results.md). `benchmarks/scenarios.sh` runs those scenarios.

### Cost of the fixes since bbfbd88

Three alternating runs of each commit, with four replicas and the generator on one AMD EPYC guest of 32 vCPUs. The 4 million documents fit in memory. Every run held the offered load and failed no call.

```sh
proofjoin bench --replicas 4 --workload workloads/large-app.json --scale 0.002 --memory 8GiB \
  --read-rate 2500 --write-rate 20000 --warm-up 10s --duration 20s --samples 200
```

| | bbfbd88 | d2917d0 |
|---|--:|--:|
| Cores of each replica | 1.93 to 2.18 | 1.99 to 2.06 |
| Cores of the generator, which uses the Go SDK | 2.02 to 2.19 | 2.65 to 2.73 |
| Read p99 | 8.5 to 18.8 ms | 8.1 to 10.1 ms |
| Write p99 | 216 to 258 ms | 210 to 229 ms |

The highest write rate, and a state on disk, were not compared.

### Writes

These figures are from AMD EPYC virtual machines with 8 cores and 32 GiB, one run each. Under the same load, a write cost 75 to 140 µs on different ones.

#### Highest rate

Four replicas with `memory` at 28 GiB and one generator each had a machine, [set up as a fleet](../docs/fleet.md), with `large-app.json` at scale 0.005.

    proofjoin bench --cluster c/cluster.json --key c/admin.key --workload workloads/large-app.json --scale 0.005 \
        --read-rate 400 --write-rate 50000 --warm-up 10s --duration 300s --samples 300

| Offered writes/s | Acknowledged | Failed writes | Write p50; p99, ms | Root age p99, ms | Read p99, ms | Cores of a replica |
|--:|--:|---|--:|--:|--:|--:|
| 40,000 | 40,001 | None | 242; 465 | 410 | 14 | 4.2 to 4.8 |
| **50,000** | 50,505 | 0.009%, refused in the first 9 s | 416; 1,360 | 979 | 20 | 5.5 to 6.2 |
| 60,000 | 56,873 | 5.1%, nearly all refused | 901; 4,620 | 1,647 | 31 | 5.6 to 6.2 |

No read failed, and no compared answer was wrong. The first version held 30,000 writes/s, with its four replicas on one 32-vCPU machine.

**The limit is the CPU time of the slowest replica in a quorum**, which executes every write. At 50,000 writes/s, in the fifth minute, one replica took 122 µs a write:

| Part | µs | Lower bound |
|---|--:|---|
| Copying and hashing pages | 52 | 8 µs in SHA-256, and about 30 KB of pages that are in no CPU cache |
| Execution | 21 | |
| Signatures, without AVX-512 IFMA | 20 | Two points to decompress, unless the key is cached, and one term of a batch |
| Checkpoints and the cleaner | 13 | |
| The server, consensus, page faults and the runtime | 16 | |

On a CPU with AVX-512 IFMA, a replica checks batches of 8 or more signatures with this project's own code. On a shared Intel Xeon guest, a signature
takes 7 µs in a batch of 128 and 4.6 in one of 1,024, against 19 and 15 with curve25519-voi (`go test ./internal/protocol/write -run none -bench VerifySignatures`).
That library decides every other batch, and each that has an invalid signature. The code has had [a review, but no security audit](batch-signatures.md#review).
`GODEBUG=cpu.avx512ifma=off` disables it, although the Go runtime warns that it does not know that name.

Without IFMA, the cache of keys saves an eighth of a signature check with 150,000 users, and nothing with 30 million. [The journal](write-path.md#a-second-pass-over-the-whole-write) has what was tried.

#### Workloads

One replica and its generator shared a machine. The two `large-app` files had scale 0.005.

    proofjoin bench --replicas 1 --memory 20GiB --workload workloads/NAME.json --scale 1 \
        --read-rate 1000 --write-rate 20000 --warm-up 25s --duration 35s --samples 500

| Workload | Failed calls | Write p99, ms | Cores of the replica |
|---|---|--:|--:|
| `large-profiles`, three runs | **8 to 23% of the writes** | 6,160 to 9,044 | 4.6 to 5.0 |
| `many-profile-edits` | None | 426 | 4.7 |
| `long-quotes` | None | 377 | 3.9 |
| `many-posts` | None | 291 | 3.3 |
| `old-likes` | None | 243 | 3.1 |
| `many-quotes` | None | 225 | 2.9 |
| `social`, `other-seed`, `hot-post`, `liked-pages`, `old-pages`, `uniform-topics`, `small-pages` | None | 178 to 227 | 1.9 to 2.8 |
| `large-app`, `large-app-cold` | None | 194, 170 | 2.3, 2.2 |

**`large-profiles` holds 20,000 writes/s only until the cleaner starts**, after about 35 s, and then 14,600 to 17,900. An edit of a profile rewrites up to 96 entries, each with a copy of it. That is 50 KB
of [work](../docs/join-index.md#work-limit) and 15 KB of disk writes for each write, and checkpoints and the cleaner then take the cores that the commit needs. A lower `pin_limit` reduces both.

### Peers

    cd benchmarks && go run ./peers -blocks 10

One core, no network, the same 5 million documents and 1,000 feeds for each system, in three alternating runs of one process, on 4
pinned vCPUs of a guest whose other vCPUs were busy. That takes 12 minutes. Times are of commit 1afcaf9, and are medians with their ranges. The process holds all systems, and takes tens of GB.

| System | Variant | Proof bytes, median | Prove, µs | Verify, µs |
|---|---|--:|--:|--:|
| proofjoin | Bundled schema | 5,016 | 77 (74-137) | 179 (162-278) |
| proofjoin | Join index bypassed | 104,807 | 858 (847-1,083) | 1,068 (890-1,116) |
| proofjoin | The peers' indexes: counts in the page, no pins | 57,827 | 319 (228-365) | 536 (473-662) |
| Pebble, unverified | Separate counts | | 918 (717-942) | |
| Pebble, unverified | Counts in the page | | 457 (371-585) | |
| IAVL, compressed proofs | Separate counts | 150,759 | 6,022 (5,852-6,878) | 4,029 (3,855-4,340) |
| IAVL, compressed proofs | Counts in the page | 104,674 | 4,531 (3,789-4,561) | 2,947 (2,773-3,279) |
| go-ethereum trie, witness | Separate counts | 234,215 | 3,314 (3,190-3,442) | 3,619 (3,546-3,634) |
| go-ethereum trie, witness | Counts in the page | 192,900 | 2,261 (2,245-2,341) | 2,505 (2,406-2,526) |

The bundled schema's proof bytes are from a later run, with compact proofs. **Compare ratios, not times:** in
[an earlier run](#the-peer-comparison-repeated) every system, the unchanged peers included, was at least 1.5 times as fast, and the ratios differed too.

#### Likes

    cd benchmarks && go run ./peers -scale 0.15 -feeds 1 -blocks 10

| One core, 750,000 documents | Likes/s, median and range |
|---|--:|
| proofjoin, bundled schema | 23,258 (22,360-23,556) |
| proofjoin, the peers' indexes | 60,049 (39,932-63,351) |
| IAVL, separate counts | 30,733 (24,245-37,135) |
| go-ethereum trie, separate counts | 17,764 (16,500-20,240) |
| Pebble, unverified, separate counts | 183,022 (139,244-361,976) |

With the bundled schema, likes run at 0.76 times IAVL's rate. In two alternating pairs of runs at `-scale 0.25`, that ratio was 1.04 and 0.71, and the first version's
0.63 and 0.69. A like there changes three trees of likes, three entries of its post and the result of the write, and in a peer two entries.

### A larger state, with 57db603

That release kept trees in pages. These runs have not been repeated since.

One replica has `large-app.json` at scale 0.05, which is 101.5 million documents, in a cgroup of 6,496 MB. That is 64 bytes a document, page cache included.
The machine is an otherwise idle 32-vCPU AMD EPYC KVM guest, whose disk serves about 90,000 direct reads a second. The replica has 16 vCPUs.

    CGROUP=/sys/fs/cgroup/NAME benchmarks/disk.sh DIRECTORY --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 60s --duration 160s

| 20,000 writes/s and 2,500 feeds/s, one run | Result |
|---|---|
| Failed calls | 0 |
| Read p99; write p99 | 13 ms; 371 ms |
| Cores | 6.1 |
| Disk reads for each write, feeds included | 2.1 to 2.3 |
| Bytes written for each write | 5 to 7 KB before cleaning starts, then 9 to 13 KB |
| Disk | 20.3 GB after the load, 200 B a document; 31 GB under writes |
| Inner pages in memory | 1.5 to 1.65 GB |
| From `kill -9` until `/ready`, with no load meanwhile | 11 s; 19 s after an overload |
| Bulk load | 180 s and 1,000 CPU seconds |

The run covers two minutes of cleaning, which is not yet its steady state. Every feed was verified, and none was compared with the reference model.
**The disk is the limit, and the margin is small.** While other work slowed the same machine and its disk served 75,000 reads a second, the replica took 14,600 writes/s and refused the rest.

These loads exceed the capacity. Each is one run of 40 to 300 s, with 2,500 feeds/s unless stated.

| Load | Writes/s acknowledged | Reads a write | Read p99 |
|---|--:|--:|--:|
| 32,000 writes/s for 40 s | 26,150 | 2.3 to 2.4 | 36 ms |
| 30,000 writes/s for 5 minutes, on a contended host | 19,000 | 2.1 to 3.0 | 0.8 s |
| 20,000 writes/s, `large-app-cold.json` | 16,900 | 3.9 | 2.1 s |
| 20,000 writes/s, `old-pages.json` at scale 20 | 11,700 | 4.7 to 5.3 | 4.0 s |
| 20,000 writes/s, `many-quotes.json` at scale 20 | 9,800 | 5.7 to 7.0 | 3.8 s |
| 10,000 writes/s and 1,250 feeds/s with 20 B a document | 6,500 | 13 to 15 | 88 ms |

## GroveDB

GroveDB 7.1.0 is in Rust, and its driver is not in this repository. It ran beside `cc41a0b` on the same documents and feeds, in three alternating
rounds on one core of a busy machine.

| System, layout | Proof bytes: median, mean, p99 | Prove, ms | Verify, ms | Likes/s |
|---|--:|--:|--:|--:|
| proofjoin `cc41a0b`, bundled schema | 9,699, 11,298, 24,127 | 0.05-0.06 | 0.16-0.17 | 17,000-22,600 |
| GroveDB, references in the page | 12,542, 12,459, 14,236 | 3.6-4.9 | 0.48-0.61 | 1,840-2,110 |
| GroveDB, counter in the page | 95,974, 95,746, 108,338 | 10.0-13.1 | 1.76-1.84 | 2,090-2,580 |

With compact proofs, the same schema has a median of 5,016 bytes on those feeds, and a p99 of 13,040. GroveDB read through a warm RocksDB and wrote a log, while proofjoin ran in memory without checkpoints. GroveDB had shorter keys, did not
authorize likes, and its verification excludes the join. Its references are like pins without a limit, which the application rewrites: one edit of the
most referenced profile took 50,418 rewrites and 7.1 s.
