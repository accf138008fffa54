# The baseline

The tag `baseline` is commit `e65f0944d244b4adde317a1bd2591fe827a301b6`: the first complete version, with the general
merged proof and no join index in the bundled schema. Later commits are compared with it.

Hardware: a 32-vCPU AMD EPYC KVM guest with 125 GiB that ran nothing else, on a host with other tenants. The four replicas
and the generator shared it. Each run loaded a new cluster: `kuroshio.json` at scale 0.01 is 20,216,094 documents, accounts
included, and loaded in 27 to 29 s. The replicas had the default memory setting of a local cluster.

    proofjoin bench --replicas 4 --workload kuroshio.json --scale 0.01 --write-rate 20000 \
        --read-replicas 1 --warm-up 15s --read-rate RATE --json

The six runs alternated between `max` and `2500`. Each compared 5,000 answers with the reference model. **None had a wrong
answer, a verification failure, two roots at one height, a height decrease or a write of unknown outcome.** Only one met the
latency target.

| `--read-rate` | max | max | max | 2500 | 2500 | 2500 |
|---|---|---|---|---|---|---|
| Order | 1 | 3 | 5 | 2 | 4 | 6 |
| Highest rate that passed a 3 s trial | 4,250 | 3,875 | 3,750 | | | |
| Offered feeds/s in the reported 30 s | 2,242 | 2,324 | 1,979 | 2,500 | 2,500 | 2,500 |
| Met p99 <= 50 ms with <= 0.1% failures | no | **yes** | no | no | no | no |
| Verified feeds/s | 2,183 | 2,312 | 1,977 | 2,599 | 26 | 1,214 |
| Feeds per server CPU second | 312 | 325 | 303 | 283 | 3 | 116 |
| Writes/s | 19,980 | 20,196 | 20,192 | 22,574 | 9,919 | 22,149 |
| Read p50, ms | 4.4 | 4.5 | 4.4 | 2,089 | 9,765 | 6,423 |
| Read p99, ms | 1,384 | 47 | 582 | 9,634 | 10,000 | 9,961 |
| Write p99, ms | 1,753 | 532 | 815 | 6,095 | 9,896 | 6,226 |
| Root age p99, ms | 453 | 631 | 680 | 4,948 | 4,981 | 5,014 |
| Refused calls | 0 | 0 | 0 | 15,395 | 140,274 | 33,677 |
| Timed-out calls | 0 | 0 | 0 | 401 | 152,957 | 32,026 |
| Failed attempts in the whole run | 93,450 | 13,625 | 27,397 | 160,412 | 338,294 | 268,212 |
| Cores of the replica that served reads | 7.0 | 7.1 | 6.5 | 9.2 | 7.6 | 10.5 |
| Cores of each other replica | 3.3-3.4 | 3.1-3.3 | 3.0-3.3 | 3.2-3.4 | 3.8-4.0 | 3.0-3.3 |
| Cores of the generator | 4.5 | 4.8 | 4.2 | 7.6 | 7.0 | 8.1 |
| Response bytes, mean | 136,286 | 135,677 | 136,116 | 132,169 | 126,110 | 131,445 |
| Proof bytes, median | 93,183 | 92,159 | 93,183 | 86,527 | 77,311 | 85,503 |
| Proof bytes, mean | 97,769 | 97,263 | 97,737 | 93,556 | 88,389 | 93,275 |
| Proof bytes, p99 | 182,271 | 181,247 | 183,295 | 178,175 | 180,223 | 180,223 |
| Verification median, µs | 1,286 | 1,294 | 1,286 | 1,303 | 1,319 | 1,278 |
| Wait of the vCPUs for the host, s | 15 | 55 | 6 | 18 | 183 | 21 |

A rate above the offered one is a backlog from the warm-up that finished during the measurement.

One more run, the first on that machine, had reads on all four replicas and the default warm-up of 5 s
(`--read-rate max --write-rate 20000` only). It also had no wrong answer in 5,000, but no rate met the target, so the search
ended at its floor of 50 feeds/s. There read p99 was 185 ms, write p50 4.3 s, and 139,496 of 600,884 calls failed.

## What the figures say

- The figure to compare with is **about 310 feeds per server CPU second** (303 to 325) at about 2,200 feeds/s, with a
  median proof of 93 KB and 1.3 ms of verification.
- 20,000 writes/s alone cost a replica about 3.2 cores. The replica that served reads used 3.4 to 3.9 cores more, which is
  1.7 ms for each feed.
- Stalls limit the result, not capacity. Trials of 3 s passed at about 4,000 feeds/s, while 30 s at half that rate had a p50
  of 4.4 ms and a p99 of up to 1.4 s.
- A cluster that gets 2,500 feeds/s and 20,000 writes/s from its first second was still overloaded after the 15 s
  warm-up, with a read p50 of 2 to 10 s in all three runs. The searches, which begin at 1,000 feeds/s, later sustained nearly that rate.

Neither cause was profiled. Every replica ended every run with 16.4 to 16.9 GiB resident, a little above its memory
setting, so garbage collection at the memory limit is one suspect. Loading pages from disk into an empty cache is the other.

## The alternating comparison

A first attempt gave no result, because a baseline run exceeded its limit of 92 s; a run with the search takes 150 to 170 s.
Three pairs against a66604e, with 24 GiB and 30 s of warm-up, gave that commit 1,655, 1,599 and 1,604 feeds per CPU second at 9,483, 8,781
and 9,291 feeds/s, with a write p99 of 795, 938 and 465 ms. The baseline's 338 and 328
feeds per CPU second agree with the figures above. In the run with 38, the cold replicas still refused writes when the search began, so
every rate from 125 feeds/s up had already failed by the time they recovered.

[performance.md](first-version-results.md#against-the-baseline) has the repetition against 5e0c62b, after the leader's pacer changed: it
acknowledged the offered 20,000 writes/s to within 0.6%, with a write p99 of 754, 309 and 676 ms, and no call failed in any trial. Its first run
ended at 2,527 feeds/s while the vCPUs waited 626 s for their host, against 12,354 and 10,598 with 140 and 23 s; the host is the likely cause, but no
run isolated it. The ratio of the medians rose from 4.9 to 6.4 mostly because the baseline's fell from 328 to 266, so the rise from 1,604
to 1,696, which is far inside the range of the new runs, is not evidence of a gain since a66604e.

## The node store against the first version

Commit 8327606e and the tag alternated on an idle 32-vCPU AMD EPYC guest. Each run had both loads, each on a new cluster, and each binary was its own generator.
The tag has no `large-app.json`, so both used `social.json`, with 1.25 million documents. [performance.md](../docs/performance.md#feeds-in-memory) has the commands.
No call failed, and none of the 200 compared answers of a run was wrong.

| Runs 1; 2; 3 | e65f094: 2,500 feeds/s, 20,000 writes/s | 8327606e | e65f094: 7,000 feeds/s, 5,000 writes/s | 8327606e |
|---|--:|--:|--:|--:|
| Feeds per server CPU second | 360; 649; 609 | 1,181; 1,298; 1,227 | 917; 1,056; 989 | 4,992; 5,124; 5,082 |
| Cores of the reading replica | 6.9; 3.8; 4.1 | 2.1; 1.9; 2.0 | 7.6; 6.6; 7.0 | 1.4; 1.4; 1.4 |
| Read p50, ms | 4.0; 3.1; 3.2 | 1.8; 1.6; 1.7 | 3.0; 2.7; 2.8 | 1.7; 1.6; 1.6 |
| Read p99, ms | 22; 13; 12 | 10; 8; 9 | 12; 10; 13 | 8; 7; 6 |
| Write p99, ms | 467; 191; 195 | 201; 212; 194 | 153; 148; 151 | 164; 162; 159 |
| Proof bytes, median | 66,559; 67,071; 67,071 | 3,663; 3,663; 3,711 | 67,583; 67,583; 68,095 | 3,199; 3,199; 3,215 |
| Verification, µs | 1,081; 991; 1,008 | 198; 183; 191 | 1,057; 1,020; 1,016 | 173; 169; 168 |

The tag's first run waited 8 s for its host, and the others at most 0.5 s. The tag is twice as fast here as in the runs above, which had 16 times the documents and were longer.
At 5,000 writes/s its write p99 is about 10 ms lower than the new version's. The search for the highest read rate was not repeated.

## The baseline on disk, before the release

One replica on 8 vCPUs has 40 million documents in 2,400 MiB, and is offered 2,500 feeds/s and 20,000 writes/s.

    SCALE=0.02 MEMORY=2400MiB REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 INTERVAL=15 benchmarks/disk.sh DIRECTORY \
        --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 35s --duration 28s --run N

Each comparison had a new AMD EPYC guest. A version's runs continue on one directory, with `--run` 0, 1 and 2, so no random stream repeats. No read failed, and no answer was compared with the reference model.
5030a5a5 and 8327606e differ only in tests and documents.

| Runs 1; 2; 3 | 15f20b05 | 5030a5a5 | 57db603 | 8327606e |
|---|--:|--:|--:|--:|
| Warm-up; measurement, s | 50; 60 | 50; 60 | 35; 28 | 35; 28 |
| Wait of the vCPUs for the host, s | **293; 462**; 0.3 | **465**; 32; 8 | 0.3; 0.2; 0.2 | 0.1; 0.2; 0.2 |
| Million documents at the start | 40.0; 41.5; 42.6 | 40.0; 41.3; 43.2 | 40.0; 40.9; 41.6 | 40.0; 41.2; 42.3 |
| Writes/s | 15,745; 15,084; 19,020 | 14,324; 20,196; 15,692 | 13,667; 13,697; 12,880 | 20,038; 19,991; 18,895 |
| Refused calls | 253,825; 278,660; 52,938 | 337,568; 0; 276,013 | 194,419; 182,427; 183,075 | 0; 0; 79,729 |
| Calls that timed out | 0 | 0 | 34; 35; 0 | 0 |
| Write p99, s | 3.5; 2.5; 3.7 | 3.7; 0.6; 2.9 | 8.2; 7.3; 3.1 | 0.3; 0.4; 5.3 |
| Read p50, ms | 4.8; 4.8; 3.8 | 6.5; 3.0; 4.6 | 8.0; 7.6; 7.6 | 2.5; 3.1; 4.4 |
| Read p99, ms | 72; 104; 19 | 502; 13; 28 | 52; 67; 71 | 11; 14; 29 |
| Feeds per server CPU second | 483; 453; 430 | 491; 473; 418 | 386; 401; 406 | 518; 460; 405 |
| Cores | 5.2; 5.5; 5.8 | 5.1; 5.3; 6.0 | 6.5; 6.2; 6.2 | 4.8; 5.5; 6.2 |
| Reads a write, last interval | 3.1; 3.4; 3.5 | 3.4; 3.0; 3.8 | 4.2; 4.5; 4.9 | 2.5; 3.0; 3.4 |
| KB written a write, last interval | 3.7; 3.8; 4.1 | 3.6; 3.4; 4.0 | 14; 18; 19 | 2.9; 3.4; 3.3 |
| Bulk load: s; CPU s | 69; 374 | 56; 326 | | |

- **The changes since 15f20b05 show no gain here.** The host was contended in half of that comparison, and the new version was behind in its only quiet pair, with 0.6 million more documents.
- **Against 57db603, the medians are 1.46 times the writes**, which the offered rate caps, and 1.15 times the feeds per CPU second. In the third pair the latter were equal.
- **Each directory slows from run to run.** The reads a write rose by a third while the documents rose by 6%. Growing deltas, which displace cached leaves, are the suspect; no run isolated that.
  Both third runs refused writes on a quiet host, so 20,000 writes/s is not a lasting rate at this memory.

### From equal directories

The two directories had aged unequally, so the comparison with 15f20b05 was repeated on a quiet host. Every run had a new copy of the loaded directory, `--run 0` and 26,000 offered writes/s, for 24 s of warm-up and 20 s.

| Runs 1; 2; 3 | 15f20b05 | 8327606e |
|---|--:|--:|
| Writes/s | 22,827; 21,279; 24,326 | No result; 23,459; 26,468 |
| Refused calls | 65,128; 93,339; 30,195 | 43,284; 0 |
| Write p99, s | 2.0; 2.1; 3.7 | 1.8; 0.7 |
| Read p99, ms | 23; 23; 22 | 23; 16 |
| Feeds per server CPU second | 416; 417; 414 | 398; 426 |
| Reads a write, last interval | 2.6; 2.7; 2.7 | 2.7; 2.5 |

The new version took 1.10 and 1.09 times the writes in the two complete pairs, but the ranges overlap. So the loss above did not repeat, and a gain is not established. No read failed.
**Its first run exceeded a timeout of 80 s and left no output**, while the others took 55 to 57 s with the copy. It used the CPU time of a whole run. So the comparison was repeated, with the time of each copy.

| Runs 1; 2; 3; 4, on a quiet host | 15f20b05 | 78c0e0b9 |
|---|--:|--:|
| Writes/s | 21,987; 21,730; 21,706; 24,575 | 24,125; 25,161; 25,867; 25,766 |
| Write p99, s | 2.0; 1.9; 1.9; 2.6 | 1.9; 4.6; 1.0; 0.5 |
| Read p99, ms | 23; 18; 23; 18 | 31; 22; 22; 18 |
| Feeds per server CPU second | 420; 415; 414; 419 | 399; 404; 402; 435 |

The new version took 1.05 to 1.19 times the writes in every pair, and the offered rate capped its last two. Its feeds per CPU second are 3% lower in the median, with 16% more writes in that time. No read failed and no process stalled.
The first copy of each directory took 23 and 25 s in place of 9, which is the probable cause of that timeout.

## The baseline on disk, after the fixes of 39b53940

The method is [that above](#the-baseline-on-disk-before-the-release), on an otherwise idle AMD EPYC guest. The runs alternate, and each version continues on its own data.

| Runs 1; 2; 3 | 39b53940 | 73e0f88b |
|---|--:|--:|
| Writes/s, of 20,000 offered | 19,919; 20,015; 20,257 | 20,071; 19,972; 19,235 |
| Write p99, s | 0.33; 0.39; 0.72 | 0.32; 0.35; 1.44 |
| Read p99, ms | 14; 14; 19 | 12; 13; 20 |
| Cores | 5.2; 5.3; 5.7 | 5.0; 5.3; 5.9 |
| Feeds per server CPU second | 481; 471; 437 | 506; 474; 428 |
| Reads a write, last interval | 2.5; 2.9; 3.2 | 2.5; 2.9; 3.4 |
| KB written a write, last interval | 2.7; 3.2; 3.9 | 2.6; 3.4; 3.9 |

No call was refused or timed out. The first two pairs do not differ. In the third, the new version fell 5% behind, and its write p99 doubled. Its processors also waited 0.9 s for the host's, against 0.2 s, so one run does not show the cause.

So the capacity was compared too. Every run had a new copy of the loaded directory, `--run 0` and 36,000 offered writes/s, for 24 s of warm-up and 20 s.

| Runs 1; 2; 3 | 39b53940 | 16367c8e |
|---|--:|--:|
| Writes/s | 22,529; 21,151; 24,475 | 22,028; 22,951; 23,549 |
| Read p99, ms | 26; 32; 27 | 23; 26; 27 |
| Feeds per server CPU second | 395; 402; 400 | 409; 405; 412 |

The new median is within the old range, and both answered all 2,500 feeds/s. Neither comparison has more than one voter, so neither shows the cost of the forwarder's window.

## The baseline on disk, with cheaper writes

The targets were 1.5 times the write capacity of 39b53940, and 700 feeds per server CPU second at 20,000 writes/s. That commit and f19689a4 alternated on an otherwise idle AMD EPYC guest, with the commands of [docs/storage.md](../docs/storage.md#measurements).
Each was its own generator and loaded its own bundled schema. Every run had a new copy of the loaded directory: 45 s at 20,000 writes/s, `kill -9`, and 255 s at 40,000.
No read failed, no call timed out, no verification failed, and no answer was compared with the reference model.

| Runs 1; 2; 3 | 39b53940 | f19689a4 |
|---|--:|--:|
| Wait of the vCPUs for the host, both loads, s | 8.9; 2.1; 0.9 | 4.1; 1.2; 0.6 |
| **20,000 offered, 20 s after 25 s** | | |
| Writes/s, with none refused | 20,061; 20,051; 20,042 | 20,057; 20,126; 20,046 |
| Feeds per server CPU second, at 2,508 feeds/s | 473; 484; 553 | 550; 609; 587 |
| Cores | 5.30; 5.18; 4.54 | 4.56; 4.12; 4.27 |
| Read p50, ms | 2.9; 2.8; 2.4 | 2.5; 2.1; 2.2 |
| Read p99, ms | 17; 13; 10 | **61**; 10; 13 |
| Write p99, ms | 301; 309; 272 | **1,139**; 234; 393 |
| Reads a write, last interval | 2.45; 2.45; 2.43 | 1.71; 1.74; 1.76 |
| KB written a write, last interval | 2.5; 2.5; 2.5 | 0.9; 1.6; 1.3 |
| Proof median, B | 3,775; 3,775; 3,759 | 5,759; 5,695; 5,727 |
| Proof mean, B | 7,559; 7,528; 7,544 | 11,067; 11,022; 11,148 |
| Proof p99, B | 52,735; 52,223; 52,479 | 80,383; 79,871; 80,383 |
| **40,000 offered, 30 s after 225 s** | | |
| Writes/s | 14,323; 19,134; 17,097 | 25,082; 25,859; 28,463 |
| Refused writes | 763,963; 624,652; 687,649 | 444,446; 424,970; 333,490 |
| Feeds per server CPU second, at 2,492 feeds/s | 417; 415; 421 | 359; 357; 354 |
| Cores | 5.97; 6.01; 5.92 | 6.93; 6.98; 7.03 |
| Read p50, ms | 4.5; 4.0; 4.1 | 4.5; 4.5; 4.2 |
| Read p99, ms | 32; 23; 27 | 29; 30; 27 |
| Write p99, ms | 2,114; 1,974; 2,146 | 2,146; 2,195; 2,114 |
| Proof median, B | 3,503; 3,583; 3,535 | 5,791; 5,823; 5,855 |
| Proof mean, B | 7,685; 7,765; 7,693 | 11,375; 11,305; 11,370 |
| Proof p99, B | 60,415; 60,927; 60,671 | 87,551; 87,039; 87,551 |
| Million documents at the end, from 40.8 | 44.9; 45.2; 45.4 | 47.4; 47.9; 48.5 |
| GB on disk, last interval | 14.9; 15.0; 15.3 | 14.5; 14.7; 14.6 |

The intervals of the overload, each for runs 1; 2; 3:

| Until, s | Commit | Writes/s | Reads a write | KB written a write | Resident MB, of 2,517 |
|--:|---|--:|--:|--:|--:|
| 30 | 39b53940 | 16,946; 15,841; 17,989 | 3.34; 3.38; 3.29 | 2.7; 2.8; 2.8 | 2,329; 2,319; 2,307 |
| 60 | 39b53940 | 19,043; 19,634; 21,745 | 3.04; 3.05; 3.03 | 3.1; 3.1; 3.1 | 2,332; 2,328; 2,318 |
| 90 | 39b53940 | 18,412; 19,311; 20,431 | 3.15; 3.10; 3.09 | 3.3; 3.3; 3.3 | 2,336; 2,328; 2,324 |
| 120 | 39b53940 | 17,778; 18,740; 20,030 | 3.20; 3.19; 3.19 | 3.3; 3.2; 3.3 | 2,339; 2,345; 2,334 |
| 150 | 39b53940 | 17,229; 17,933; 18,826 | 3.37; 3.37; 3.42 | 3.6; 3.6; 3.8 | 2,353; 2,355; 2,344 |
| 180 | 39b53940 | 16,187; 16,297; 18,610 | 3.57; 3.59; 3.58 | 3.7; 3.9; 3.9 | 2,356; 2,363; 2,356 |
| 210 | 39b53940 | 14,751; 16,120; 16,917 | 3.79; 3.73; 3.78 | 4.1; 3.9; 4.1 | 2,362; 2,369; 2,376 |
| 240 | 39b53940 | 15,523; 19,712; 17,233 | 3.78; 3.67; 3.83 | 3.8; 3.9; 4.1 | 2,400; 2,377; 2,371 |
| 30 | f19689a4 | 28,437; 29,462; 32,480 | 2.20; 2.17; 2.14 | 1.9; 1.9; 1.9 | 2,336; 2,284; 2,342 |
| 60 | f19689a4 | 30,946; 34,749; 36,676 | 1.96; 1.95; 1.93 | 2.0; 2.0; 2.2 | 2,352; 2,347; 2,355 |
| 90 | f19689a4 | 30,158; 33,092; 35,217 | 2.04; 2.04; 2.04 | 2.5; 2.4; 2.3 | 2,358; 2,362; 2,365 |
| 120 | f19689a4 | 27,696; 31,005; 33,446 | 2.20; 2.19; 2.19 | 2.8; 2.8; 2.8 | 2,381; 2,363; 2,391 |
| 150 | f19689a4 | 26,504; 29,443; 30,642 | 2.32; 2.30; 2.33 | 2.7; 2.9; 2.8 | 2,385; 2,384; 2,395 |
| 180 | f19689a4 | 25,754; 28,441; 30,330 | 2.39; 2.45; 2.41 | 3.0; 3.0; 3.0 | 2,392; 2,379; 2,400 |
| 210 | f19689a4 | 26,159; 27,343; 31,097 | 2.48; 2.47; 2.51 | 3.0; 2.9; 3.0 | 2,391; 2,396; 2,397 |
| 240 | f19689a4 | 25,631; 25,839; 28,881 | 2.55; 2.60; 2.54 | 3.0; 3.3; 3.1 | 2,390; 2,394; 2,410 |

- **The capacity just meets its target:** 1.51 times in the medians, and 1.75, 1.35 and 1.66 in the pairs. The ranges do not overlap. The new version's state had grown by 7.1 million documents in the median, and the old one's by 4.4.
- **700 feeds per CPU second is missed:** the median is 587, against 484, and the ranges overlap. In the overload the figure is lower than before, because more of the CPU time goes to writes.
- **Part of the gain is the bundled schema's lower pin limits**, which also make the proofs 1.5 times as large. An existing cluster does not get that part unless it changes its own limits. These runs do not separate the schema from the code.
- **Neither rate is shown to last.** From the second interval to the eighth, the new version's fell by 17 to 26%, and its reads a write rose by a third.
- The new version's first run at 20,000 writes/s had a read p99 of 61 ms and a write p99 of 1.1 s. It also had its longest wait for the host, but the old version waited longer without that effect. The cause is not known.

## The baseline on disk, after further fixes

39b53940 and dee70893 alternated on an otherwise idle guest (AMD EPYC), with [the method above](#the-baseline-on-disk-with-cheaper-writes) unchanged.
No call timed out, no verification failed, and no answer was compared with the reference model. Failed reads were not counted apart from failed writes, but the feed rates are those of the runs above.

| Runs 1; 2; 3 | 39b53940 | dee70893 |
|---|--:|--:|
| Wait of the vCPUs for the host, both loads, s | 6.1; 2.7; 1.0 | 3.1; 1.0; 0.8 |
| **20,000 offered, 20 s after 25 s** | | |
| Writes/s, with none refused | 20,070; 20,068; 20,033 | 20,044; 19,992; 20,156 |
| Feeds per server CPU second, at 2,508 feeds/s | 518; 548; 540 | 591; 625; 608 |
| Cores | 4.84; 4.58; 4.65 | 4.25; 4.01; 4.13 |
| Read p50, ms | 2.6; 2.3; 2.3 | 2.1; 2.0; 2.0 |
| Read p99, ms | 11.6; 10.0; 9.9 | 10.9; 9.8; 9.5 |
| Write p99, ms | 295; 274; 285 | 250; 230; 230 |
| Reads a write, last interval | 2.43; 2.40; 2.43 | 1.75; 1.76; 1.75 |
| KB written a write, last interval | 2.4; 2.4; 2.5 | 1.5; 1.5; 1.6 |
| Proof median, B | 3,791; 3,775; 3,791 | 5,727; 5,727; 5,759 |
| Proof mean, B | 7,558; 7,605; 7,559 | 11,085; 11,057; 11,106 |
| Proof p99, B | 52,735; 53,247; 52,735 | 80,383; 80,383; 80,383 |
| **40,000 offered, 30 s after 225 s** | | |
| Writes/s | 17,442; 15,537; 15,837 | 27,502; 28,550; 28,380 |
| Refused calls | 675,441; 727,203; 709,494 | 378,725; 340,952; 350,423 |
| Feeds per server CPU second, at 2,491 or 2,492 feeds/s | 418; 411; 419 | 360; 356; 357 |
| Cores | 5.96; 6.07; 5.95 | 6.92; 7.01; 6.97 |
| Read p50, ms | 4.2; 4.4; 4.2 | 4.3; 4.3; 4.1 |
| Read p99, ms | 29; 27; 24 | 31; 30; 27 |
| Write p99, ms | 2,146; 2,023; 1,991 | 2,073; 2,023; 2,195 |
| Proof median, B | 3,551; 3,519; 3,567 | 5,823; 5,855; 5,887 |
| Proof mean, B | 7,712; 7,639; 7,715 | 11,302; 11,383; 11,329 |
| Proof p99, B | 60,927; 60,671; 60,671 | 87,551; 87,551; 87,551 |
| Million documents at the end, from 40.8 | 45.3; 45.2; 45.4 | 48.1; 48.2; 48.5 |
| GB on disk, last interval | 15.2; 15.2; 15.3 | 14.8; 15.0; 14.9 |

The intervals of the overload, each for runs 1; 2; 3:

| Until, s | Commit | Writes/s | Reads a write | KB written a write | Resident MB, of 2,517 |
|--:|---|--:|--:|--:|--:|
| 30 | 39b53940 | 19,217; 20,311; 18,274 | 3.29; 3.22; 3.28 | 2.8; 2.8; 2.9 | 2,318; 2,322; 2,320 |
| 60 | 39b53940 | 19,439; 18,775; 21,601 | 3.05; 3.06; 3.01 | 3.1; 3.0; 3.0 | 2,322; 2,334; 2,331 |
| 90 | 39b53940 | 19,074; 20,920; 21,647 | 3.09; 3.08; 3.08 | 3.2; 3.3; 3.2 | 2,336; 2,340; 2,336 |
| 120 | 39b53940 | 19,886; 19,548; 20,878 | 3.20; 3.21; 3.20 | 3.2; 3.2; 3.5 | 2,338; 2,347; 2,338 |
| 150 | 39b53940 | 17,934; 16,980; 19,043 | 3.37; 3.41; 3.42 | 3.8; 3.7; 3.7 | 2,350; 2,360; 2,355 |
| 180 | 39b53940 | 16,897; 17,513; 17,729 | 3.63; 3.54; 3.64 | 3.8; 3.9; 3.9 | 2,356; 2,363; 2,380 |
| 210 | 39b53940 | 17,233; 14,824; 16,450 | 3.67; 3.90; 3.83 | 3.7; 4.0; 3.9 | 2,366; 2,375; 2,377 |
| 240 | 39b53940 | 18,702; 16,351; 14,885 | 3.74; 3.84; 3.88 | 4.0; 3.8; 4.1 | 2,369; 2,370; 2,378 |
| 30 | dee70893 | 28,258; 34,078; 33,760 | 2.18; 2.12; 2.11 | 2.0; 1.9; 2.0 | 2,331; 2,329; 2,338 |
| 60 | dee70893 | 35,098; 35,574; 37,188 | 1.93; 1.94; 1.94 | 2.0; 2.1; 2.1 | 2,360; 2,345; 2,355 |
| 90 | dee70893 | 35,488; 35,101; 34,200 | 2.02; 2.05; 2.04 | 2.4; 2.4; 2.4 | 2,371; 2,358; 2,369 |
| 120 | dee70893 | 30,226; 33,348; 32,304 | 2.22; 2.19; 2.21 | 2.7; 2.6; 2.7 | 2,387; 2,384; 2,391 |
| 150 | dee70893 | 32,441; 29,305; 30,564 | 2.23; 2.33; 2.31 | 2.6; 2.8; 2.7 | 2,392; 2,393; 2,390 |
| 180 | dee70893 | 29,916; 27,212; 30,422 | 2.44; 2.45; 2.41 | 3.0; 3.2; 3.1 | 2,396; 2,400; 2,406 |
| 210 | dee70893 | 23,989; 25,785; 29,893 | 2.58; 2.54; 2.48 | 3.3; 2.9; 2.9 | 2,381; 2,389; 2,395 |
| 240 | dee70893 | 28,764; 27,376; 28,759 | 2.57; 2.55; 2.52 | 2.9; 3.2; 3.2 | 2,402; 2,388; 2,393 |

- **The capacity is 1.79 times that of 39b53940 in the medians**, and 1.58, 1.84 and 1.79 in the pairs. The target is 1.5. Part of that is still the bundled schema.
- **No gain over f19689a4 is shown**, although its ratio was 1.51. That ran on another guest, the ranges overlap, the reads a write are the same, and the median of 39b53940 was 7% lower here.
- **700 feeds per CPU second is still missed:** the median is 608, against 540.
- The read p99 of the overload was 1.5 to 3 ms higher than that of 39b53940 in every pair, beside more writes.
- **The rate is not shown to last.** From the second interval to the eighth it fell by 18 to 23%, and the worst interval took 23,989 writes/s.
- In every overload, of both versions, the first two examples of failures were writes of unknown outcome. Their number was not recorded.
- The changes after dee70893, among them one to the check after an outage, were not measured.

### The cost of the fixes from 9e84cc87 to 2d44d088

The two commits alternated on another such guest. Every run had a new copy of the loaded directory, `--run 0` and 40,000 offered writes/s, for 24 s of warm-up and 20 s. All served 2,505 to 2,507 feeds/s. Failed calls were not recorded.

| Runs 1; 2; 3 | 9e84cc87 | 2d44d088 |
|---|--:|--:|
| Wait of the vCPUs for the host, s | 0.2; **64**; 0.3 | **84**; 0.2; 0.2 |
| Writes/s | 39,311; 30,193; 34,940 | 29,182; 37,462; 38,126 |
| Read p99, ms | 20; 35; 27 | 37; 23; 23 |
| Write p99, s | 0.8; 2.0; 4.1 | 2.9; 1.9; 3.3 |
| Cores | 6.96; 7.01; 7.10 | 6.68; 7.07; 7.08 |

The new medians are within the old ranges. Each version's slowest run had a contended host. The ranges would hide a loss of a few percent, and one voter does not show a cost of forwarding or voting.

## The baseline on disk, at 035942e2

39b53940 and 035942e2 alternated on an otherwise idle guest (AMD EPYC), with [the method above](#the-baseline-on-disk-with-cheaper-writes) unchanged.
In the measured windows no read failed (of 50,165 and 74,753 a run), no call timed out and no verification failed. Failures during the warm-ups are not counted.

| Runs 1; 2; 3 | 39b53940 | 035942e2 |
|---|--:|--:|
| Wait of the vCPUs for the host, both loads, s | 1.2; 1.1; 1.1 | 1.2; 0.8; 1.0 |
| **20,000 offered, 20 s after 25 s** | | |
| Writes/s, with none failed | 20,003; 20,060; 20,191 | 20,080; 20,057; 20,077 |
| Feeds per server CPU second, at 2,508 feeds/s | 476; 530; 516 | 607; 621; 603 |
| Cores | 5.27; 4.74; 4.86 | 4.13; 4.04; 4.16 |
| Read p50, ms | 2.9; 2.5; 2.6 | 2.1; 2.0; 2.1 |
| Read p99, ms | 14.8; 11.9; 11.6 | 12.2; 9.7; 10.1 |
| Write p99, ms | 336; 303; 301 | 261; 207; 228 |
| Reads a write, last interval | 2.44; 2.45; 2.42 | 1.74; 1.75; 1.75 |
| KB written a write, last interval | 2.6; 2.3; 2.6 | 1.6; 1.5; 1.6 |
| Proof median, B | 3,775; 3,775; 3,791 | 5,759; 5,727; 5,759 |
| Proof mean, B | 7,506; 7,595; 7,578 | 10,965; 11,155; 11,079 |
| Proof p99, B | 52,223; 52,991; 52,479 | 79,871; 80,383; 79,871 |
| **40,000 offered, 30 s after 225 s** | | |
| Writes/s | 17,556; 18,984; 16,407 | 26,453; 29,277; 26,611 |
| Refused writes, of 1,201,122 | 690,826; 632,244; 694,132 | 391,839; 318,540; 389,290 |
| Feeds per server CPU second, at 2,491 to 2,495 feeds/s | 420; 414; 425 | 360; 353; 359 |
| Cores | 5.94; 6.02; 5.87 | 6.92; 7.06; 6.94 |
| Read p50, ms | 4.1; 4.0; 4.3 | 4.3; 4.3; 4.3 |
| Read p99, ms | 25; 25; 32 | 27; 30; 28 |
| Write p99, ms | 2,007; 2,081; 1,991 | 2,073; 2,048; 2,048 |
| Proof median, B | 3,567; 3,599; 3,567 | 5,823; 5,855; 5,823 |
| Proof mean, B | 7,713; 7,726; 7,782 | 11,395; 11,397; 11,268 |
| Proof p99, B | 60,671; 60,415; 60,415 | 87,551; 87,551; 87,551 |
| Million documents at the end, from 40.8 | 45.5; 45.5; 45.3 | 48.2; 48.3; 47.9 |

The intervals of the overload, each for runs 1; 2; 3. The size on disk and the resident memory are missing, because the summary script printed the wrong columns.

| Until, s | Commit | Writes/s | Reads a write | KB written a write |
|--:|---|--:|--:|--:|
| 30 | 39b53940 | 17,284; 17,115; 18,074 | 3.33; 3.28; 3.29 | 2.8; 2.8; 2.8 |
| 60 | 39b53940 | 23,144; 20,310; 20,373 | 2.98; 3.05; 3.02 | 3.0; 3.0; 3.1 |
| 90 | 39b53940 | 22,109; 18,694; 20,263 | 3.07; 3.11; 3.11 | 3.2; 3.3; 3.2 |
| 120 | 39b53940 | 20,145; 20,857; 20,197 | 3.19; 3.16; 3.19 | 3.3; 3.4; 3.3 |
| 150 | 39b53940 | 19,056; 19,977; 18,886 | 3.34; 3.34; 3.42 | 3.6; 3.5; 3.7 |
| 180 | 39b53940 | 17,975; 19,110; 18,582 | 3.60; 3.54; 3.56 | 3.8; 3.8; 3.7 |
| 210 | 39b53940 | 18,489; 19,071; 16,785 | 3.77; 3.73; 3.78 | 4.1; 3.9; 4.1 |
| 240 | 39b53940 | 17,722; 18,733; 16,276 | 3.80; 3.80; 3.82 | 4.0; 4.0; 4.1 |
| 30 | 035942e2 | 32,065; 30,317; 31,357 | 2.15; 2.18; 2.16 | 1.9; 2.0; 1.9 |
| 60 | 035942e2 | 30,989; 38,292; 33,345 | 1.98; 1.92; 1.96 | 2.2; 2.1; 2.3 |
| 90 | 035942e2 | 33,435; 33,908; 31,158 | 2.03; 2.04; 2.07 | 2.2; 2.3; 2.3 |
| 120 | 035942e2 | 35,207; 29,501; 29,072 | 2.16; 2.22; 2.21 | 2.7; 2.6; 2.8 |
| 150 | 035942e2 | 31,262; 29,373; 28,544 | 2.31; 2.30; 2.32 | 2.8; 2.9; 2.9 |
| 180 | 035942e2 | 30,233; 27,894; 28,812 | 2.37; 2.45; 2.42 | 2.9; 3.1; 3.0 |
| 210 | 035942e2 | 28,003; 29,207; 28,728 | 2.51; 2.42; 2.51 | 3.3; 2.9; 2.8 |
| 240 | 035942e2 | 24,684; 29,310; 26,810 | 2.61; 2.51; 2.54 | 3.2; 3.0; 3.2 |

dee70893 ran on another guest, so only the ratios to 39b53940 are comparable:

| Median / that of 39b53940 | dee70893 | 035942e2 |
|---|--:|--:|
| Writes/s, last 30 s of the overload | 28,380 / 15,837 = 1.79; pairs 1.58, 1.84, 1.79 | 26,611 / 17,556 = 1.52; pairs 1.51, 1.54, 1.62 |
| Writes/s, mean of its eight intervals | 30,972 / 18,548 = 1.67; pairs 1.65, 1.71, 1.71 | 30,735 / 19,233 = 1.60; pairs 1.58, 1.61, 1.59 |
| Feeds per server CPU second, at 20,000 writes/s | 608 / 540 = 1.13 | 607 / 516 = 1.18 |

- **The capacity just meets its target of 1.5 times that of 39b53940.** Part of that is still the bundled schema.
- **The ratio is lower than that of dee70893, and a loss of a few percent is neither shown nor excluded.** The new median is 6% lower, and that of the unchanged 39b53940 is 11% higher; over all eight intervals they are 1% lower and 4% higher. The ranges of the last 30 s overlap, the reads a write are the same, and f19689a4 had 1.51. The two commits did not alternate on one guest.
- **700 feeds per CPU second is still missed.**
- **The rate is not shown to last.** From the second interval to the eighth it fell by 20 to 23%, and the worst interval took 24,684 writes/s.
- In every overload, of both versions, the three examples of failures were writes of unknown outcome. The generator counts those as refused, so their number is not known.
- **The measured runs compared no answer with the reference model.** Sampling adds work to the generator and an audit before the `kill -9`, and the second command does not start from a fresh load.
  After its third run, 035942e2 repeated the first command once on a new copy with `--samples 5000`, which that run's wait for the host includes. It took 19,957 writes/s with no failed call. None of 5,000 answers was wrong or inconclusive, and none of 5,000 audited writes was lost. That covers neither the overload nor the restart.
- The changes after 035942e2, among them some to flow control and to the Go SDK, were not measured. One voter does not show a cost of forwarding or voting.

### The cost of the fixes from 0afaa1d2 to f4c344f1

The ratios above left a loss open, so these two commits alternated on one otherwise idle guest (AMD EPYC), with the same method and the same bundled schema. 0afaa1d2 is 12 commits after dee70893, and f4c344f1 includes 035942e2.
In the measured windows no read failed, no call timed out and no verification failed.

| Runs 1; 2; 3 | 0afaa1d2 | f4c344f1 |
|---|--:|--:|
| Wait of the vCPUs for the host, both loads, s | 1.3; 0.9; 0.8 | 1.6; 0.7; 0.7 |
| **20,000 offered, 20 s after 25 s** | | |
| Writes/s, with none failed | 20,046; 20,077; 20,071 | 20,126; 19,995; 20,055 |
| Feeds per server CPU second, at 2,508 or 2,509 feeds/s | 584; 575; 599 | 600; 611; 645 |
| Cores | 4.30; 4.37; 4.19 | 4.18; 4.11; 3.89 |
| Read p99, ms | 11.1; 10.6; 10.2 | 10.3; 11.1; 9.6 |
| Write p99, ms | 241; 247; 244 | 244; **373**; 223 |
| Proof median, B | 5,663; 5,695; 5,695 | 5,727; 5,727; 5,759 |
| Reads a write, last interval | 1.74; 1.74; 1.72 | 1.75; 1.75; 1.75 |
| GB on disk, last interval | 10.1; 10.1; 10.1 | 10.0; 10.0; 10.1 |
| Resident MB of 2,517, last interval | 2,310; 2,302; 2,296 | 2,312; 2,296; 2,291 |
| **40,000 offered, 30 s after 225 s** | | |
| Writes/s | 28,624; 25,257; 29,454 | 26,938; 28,007; 29,376 |
| Writes/s, mean of the eight intervals of 30 s | 30,507; 31,655; 31,877 | 30,384; 32,324; 33,259 |
| Writes/s, worst interval | 26,498; 26,772; 29,589 | 25,177; 26,950; 29,275 |
| Refused writes, of 1,201,122 | 331,627; 432,943; 309,275 | 388,072; 352,387; 315,606 |
| Feeds per server CPU second, at 2,492 feeds/s | 360; 360; 356 | 360; 360; 356 |
| Cores | 6.92; 6.92; 7.00 | 6.91; 6.93; 7.00 |
| Read p99, ms | 29; 30; 29 | 28; 28; 27 |
| Write p99, ms | 2,073; 2,073; 1,991 | 2,261; 2,023; 2,056 |
| Reads a write, last interval | 2.56; 2.57; 2.49 | 2.56; 2.57; 2.55 |
| KB written a write, last interval | 3.2; 3.3; 3.0 | 3.1; 3.2; 3.1 |
| Million documents at the end, from 40.8 | 48.1; 48.3; 48.4 | 48.1; 48.5; 48.8 |
| GB on disk, last interval | 15.1; 15.2; 15.0 | 14.9; 15.1; 15.0 |
| Resident MB of 2,517, highest of the intervals | 2,396; 2,397; 2,395 | 2,399; 2,396; 2,399 |

- **No cost is shown** in write capacity, size on disk or memory. The ratio of the medians is 0.98 for the last 30 s (pairs 0.94, 1.11, 1.00) and 1.02 for the eight intervals (pairs 1.00, 1.02, 1.04).
- **These fixes do not explain the fall from 1.79 to 1.52 times 39b53940**, which would need a loss of 15%. The last 30 s of 0afaa1d2 alone vary by 15% of their median, so variation between runs is the probable cause. Neither 39b53940 nor dee70893 ran here, so this gives no new ratio and does not cover the 12 commits before 0afaa1d2.
- Three pairs do not exclude a loss of a few percent. Nor do they establish a gain from the 5% more feeds per CPU second at 20,000 writes/s: the ranges almost touch, and the new version always ran second. The cause of its one write p99 of 373 ms is not known.
- **The rate is not shown to last.** From the second interval to the eighth it fell by 19 to 27%, and that of 0afaa1d2 by 12 to 22%. The new version was higher in every second interval; the ranges of the eighth overlap.
- In every overload, the three examples of failures were writes of unknown outcome, which count as refused.
- The measured runs compared no answer with the reference model. After its third run, f4c344f1 repeated the first command on a new copy with `--samples 5000`: at 20,139 writes/s no call failed, none of 5,000 answers was wrong or inconclusive, and none of 5,000 audited writes was lost. That covers neither the overload nor the restart.
- One voter does not show a cost of forwarding, of voting or of writes through a non-voter.

## Three sizes

Commit 8327606e, on an idle AMD EPYC guest, with 65 B a document. The three loads ran at once. Each size then had two runs of 26 s of warm-up and 20 s, at 2,500 feeds/s and 20,000 writes/s, and each ended with `kill -9`.
They end before the cleaner's steady state. No read failed. The sizes with the least memory were not run.

    SCALE=S MEMORY=M REPLICA_CPUS=0-7 GENERATOR_CPUS=8-31 STOP_SIGNAL=KILL INTERVAL=15 benchmarks/disk.sh DIRECTORY \
        --samples 0 --read-rate 2500 --write-rate 20000 --warm-up 26s --duration 20s --run N

| Documents | 20 million | 40 million | 100 million |
|---|--:|--:|--:|
| S; M | 0.01; 1239MiB | 0.02; 2478MiB | 0.05; 6195MiB |
| Bulk load: s; CPU s | 45; 206 | 68; 343 | 160; 834 |
| Disk after the load, GB | 4.7 | 9.5 | 23.7 |
| Writes/s | **17,335; 17,302** | 19,948; 19,889 | 19,952; 19,977 |
| Read p99, ms | 20; 16 | 10; 15 | 17; 15 |
| Disk reads a write, feeds included | 3.7; 4.3 | 2.3; 2.7 | 1.9; 2.1 |
| From a start after `kill -9` until `/ready`, with no load meanwhile, s | 3 | 3 | 5 |

| Runs 1; 2 | 20 million | 40 million | 100 million |
|---|--:|--:|--:|
| Refused calls | 52,408; 53,482 | 0; 0 | 0; 0 |
| Write p99, s | 3.9; 1.9 | 0.3; 0.4 | 0.4; 0.4 |
| Cores | 6.0; 5.7 | 4.8; 5.5 | 5.0; 5.0 |
| KB written a write, last interval | 2.9; 3.3 | 2.4; 3.0 | 2.2; 2.1 |
| Resident MB, at the end | 1,172; 1,171 | 2,369; 2,381 | 6,001; 5,977 |
| Resident index, MB: after 15 s of run 1; after run 2 | 280; 405 | 511; 695 | 1,187; 1,450 |

The smallest state was the slowest. The fixed parts of `memory` take a larger share of it, and the same writes age it faster. The index grew by 120 to 260 MB in about 1.4 million writes, which supports the suspicion of the deltas above.

## Extrapolation to 2 billion documents

**Nothing in this table was measured.** It scales [runs with 20 to 100 million documents](baseline.md#three-sizes) and [the hour](long-run.md) by 20 and 200, at 2,500 feeds/s and 20,000 writes/s. It assumes that the miss rate depends only on the memory for each document.

| Quantity | 2 billion | 20 billion | From |
|---|--:|--:|---|
| State after a load, without parity | 470 GB | 4.7 TB | 237 B a document at each size |
| State under writes, without parity | 700 GB | 7 TB | 350 B a document |
| `memory` | 384 GB | 3.8 TB | 192 B a document |
| Resident index, with its deltas | 24 to 40 GB | 240 to 400 GB | 12 to 20 B a document |
| Disk reads | 15,000/s | The same | [0.7 a write](time-use.md#sixty-voters-with-cheaper-writes) with that memory, and 2 to 3 with 64 B, which did not rise with the size |
| Disk writes | 80 MB/s | The same | 4 KB a write; a deeper index adds to that |
| Bulk load | 1 hour, 5 CPU hours | 9 hours, 46 CPU hours | Linear from 160 s and 834 CPU seconds for 100 million, so a lower bound |
| Recovery, before the replay and with a cold cache | 30 to 70 s | 5 to 12 minutes | [1.2 to 1.8 s](long-run.md#the-aged-state-with-the-least-memory) to open each GB of the index |
