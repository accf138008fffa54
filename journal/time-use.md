# Where the time goes

## Question

One replica on 8 cores holds the target of 20,000 writes/s for 50 s, at the read rate of its disk. One machine cannot show what 60 do: how far the slowest
replica is behind the median, whether disks, cores or coordination set the pace, and what the network costs. `benchmarks/timeuse` records that beside each replica.

## Method

Sixty voters of 8 cores hold 50 million documents in 3,050 MiB, which is 64 B each. Seventy-two generators of 4 cores offer `large-app.json`, with the commands of [fleet.md](../docs/fleet.md#commands).
That is the target's fleet and load, with **a fortieth of its documents**: a guest's disk has 32 GiB. The guests are AMD EPYC on shared hosts, 2 ms apart. Each load ran once, in the order of the rows.

```sh
timeuse record -disk vda -duration 2m -output replica-$INDEX.json.gz    # beside each replica
timeuse table -from $START -to $END replica-*.json.gz
```

The recorder polls the heights every 20 ms, so each time is about 10 ms late. Waits inside a stage come from `proofjoin profile 'trace?seconds=3'` on five replicas, and CPU shares from profiles of fifteen.

### The limit

| Step | Least time | Counted as |
|---|--:|---|
| A block is committed everywhere | 7 ms | Two relay hops of 1 ms out, back and out again, and one sync |
| It is executed | 15 ms for 1,000 writes, which is 10,000 a second | 1.6 reads a write, [as modelled](store-studies.md), at 106,000 reads/s. The CPU needs 7 ms beside that, at 53 µs a write on 8 cores |
| It is served | 4 ms | Two hops for the signatures, and two for the certificate |
| **Proposal to served** | **26 ms**; 41 ms at 20,000 writes/s | |
| **A feed** | **2.4 ms** | One round trip, one read, 33 µs of proving and 250 µs of verifying |
| **Writes/s** | **66,000** | 106,000 reads/s at 1.6 a write |

The disk's figures are the median guest's, from random direct reads of 4 KiB for one second before the replica started: 17,000 a second with one in progress, 83,000 with 32 and 106,000 with 256. The slowest guest reached 33,000.
My first count used 46,000, the most that a replica had ever drawn, and so took a limit of the software for the disk's.

## Before tuning: 8fc98aa

| Offered feeds/s; writes/s | Seconds | Feeds/s | Feed, median; slowest 1% | Writes/s | Write, median; slowest 1% | Proposal to served at half of the replicas | Times the limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| 150,000; 10,000 | 30 | 143,903 | 10; 132 ms | 8,974 | 2.9; 9.6 s | 427 ms | 16 by that time |
| **150,000; 20,000** | 45 | 144,523 | 11; 8,585 ms | **6,179** | 5.4; 10 s | 351 ms | 11 by the write rate |
| 250,000; 5,000 | 25 | 226,639 | 17; 9,044 ms | 5,071 | 0.4; 4.5 s | 252 ms | |

None of 4,320 compared answers was wrong, and none of 4,320 writes that were read back was lost. Three to five generators could not carry their 87 MB/s, fell behind their schedules and then
failed nearly every call. They are all of the failed feeds, and the seconds in the feeds' slowest 1%: in the second row the median generator's p99 was 53 ms.

The second row in detail:

| Milliseconds from the proposal: median of 426 blocks; slowest 1% | Half of the replicas | 90% | The last |
|---|--:|--:|--:|
| Committed | 55; 98 | 82; 245 | 182; 505 |
| Executed | 286; 671 | 1,577; 2,401 | Never |
| Served | 351; 743 | 1,577; 2,401 | Never |

| Mean over replicas | Fastest half | Fastest 90% | Slowest 10% | The last, replica 20 |
|---|--:|--:|--:|--:|
| Feeds/s | 3326 | 2828 | 224 | 0.0 |
| Writes executed/s | 6870 | 6857 | 5975 | 197 |
| Cores: the replica | 4.2 | 4.1 | 2.5 | 2.0 |
| Cores: network and other processes | 0.7 | 0.6 | 0.3 | 0.7 |
| Cores: taken by the host | 0.4 | 0.7 | 3.2 | 3.3 |
| Cores: idle | 2.7 | 2.5 | 2.0 | 1.9 |
| Signature stage busy, % | 3.8 | 4.4 | 6.9 | 0.2 |
| Execution stage busy, % | 50 | 58 | 79 | 4.4 |
| Commit stage busy, % | 59 | 66 | 76 | 5.1 |
| Checkpoint in progress, % | 15.5 | 17.5 | 21 | 0.0 |
| Disk busy, % | 60 | 62 | 64 | 52 |
| Disk reads/s | 29116 | 27307 | 16132 | 1418 |
| Mean disk read, µs | 979 | 1177 | 3199 | 3488 |
| Disk reads a write | 4.2 | 4.0 | 3.4 | 7.2 |
| Disk writes, MB/s | 26 | 26 | 38 | 87 |
| Sent to clients, MB/s | 140 | 119 | 9.4 | 0.0 |
| Sent to peers, MB/s | 3.0 | 2.9 | 1.7 | 0.0 |

**Up to the 90%, the machines mostly wait.** Of 8 cores, 4.1 compute, 0.6 send and 2.5 are idle. The disk is idle for 38% of the time, and the two stages for 34 and 42%, while the leader refuses two thirds of the writes.

| Waits for | Evidence |
|---|---|
| The leader's pace for lagging voters | It was on in 18 of 22 samples, and the rate swung between 5,100 and 8,700 writes/s. The voters that it waited for served 224 feeds/s each, against 3,300, so it bought nothing |
| Dependent disk reads, at 1 ms each | The commit spends 61% of its time waiting for leaves that execution could have requested. Execution waits for pins (45%), named documents (28%) and embedded copies (21%), one after the other |

The CPU time is flat, as on one machine: feeds 26% with their loads, all loads 23%, the commit 16%, checkpoints 10% and the evictor 9%.

**The last ones were slower machines.** Their hosts took 3.2 of their 8 cores, and their disks answered in 3.2 ms. They had less work than the others, and no fault. The very last chose a state sync over
a replay. That copied everything for 130 s, and left it further behind than before.

So, in this order: change the pace, overlap the reads of a block, make fewer reads, and sync by difference.

## After the first changes

The question: do the [new pace](flow-regressions.md#a-slow-tail-of-voters-limited-the-rate), which only a model has checked, and the overlapped reads hold on machines of unequal speed?

Commit 82dcd12 ran on other guests, with 90 generators. Its changes were not measured one by one at this size.

| Offered feeds/s; writes/s | Seconds | Feeds/s | Feed, median; slowest 1% | Writes/s | Write, median; slowest 1% | Proposal to served at half of the replicas | Times the limit | Feeds per CPU second |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 150,000; 10,000 | 30 | 150,000 | 5; 418 ms | 10,004 | 0.26; 0.75 s | 167 ms | 6.4 by that time | 748 |
| **150,000; 20,000** | 45 | 149,900 | 8; 50 ms | **14,290** | 1.3; 2.5 s | 638 ms | 4.6 by the write rate | 557 |
| 250,000; 5,000 | 25 | 246,223 | 8; 664 ms | 4,959 | 0.28; 1.1 s | 169 ms | | 1,166 |

In the second row no feed failed and no call timed out; the excess writes were refused. In the first, the median generator's p99 was 26 ms, and one slow generator had all 625 failures. None of their 3,600 compared answers
was wrong, and no write that was read back was lost. The third lacks the report of one generator, so nothing was compared; 10,099 of its feeds failed.

| Milliseconds from the proposal, second row: median of 459 blocks; slowest 1% | Half of the replicas | 90% | The last |
|---|--:|--:|--:|
| Committed | 57; 106 | 73; 150 | 91; 210 |
| Executed | 576; 762 | 1,626; 2,252 | Never |
| Served | 638; 829 | 1,626; 2,252 | Never |

| Mean over replicas | Fastest half | Fastest 90% | Slowest 10% | The last, replica 31 |
|---|--:|--:|--:|--:|
| Feeds/s | 3348 | 2815 | 435 | 0.0 |
| Writes executed/s | 14331 | 14340 | 12700 | 10231 |
| Cores: the replica | 4.6 | 4.6 | 3.4 | 2.6 |
| Cores: network and other processes | 0.7 | 0.6 | 0.3 | 0.2 |
| Cores: taken by the host | 0.2 | 0.3 | 2.1 | 3.3 |
| Cores: idle | 2.4 | 2.4 | 2.2 | 1.8 |
| Signature stage busy, % | 4.8 | 5.2 | 7.0 | 7.5 |
| Execution stage busy, % | 79 | 83 | 93 | 97 |
| Commit stage busy, % | 85 | 87 | 92 | 92 |
| Checkpoint in progress, % | 15.4 | 16.0 | 16.8 | 18.0 |
| Disk busy, % | 72 | 72 | 71 | 67 |
| Disk reads/s | 51165 | 48662 | 34700 | 26459 |
| Mean disk read, µs | 979 | 1068 | 1976 | 2362 |
| Disk reads a write | 3.6 | 3.4 | 2.7 | 2.6 |
| Disk writes, MB/s | 49 | 48 | 40 | 30 |
| Sent to clients, MB/s | 142 | 119 | 18.3 | 0.0 |
| Sent to peers, MB/s | 3.8 | 2.5 | 6.9 | 0.0 |

**The leader no longer waits; the stages do.** Both are busy for about 85% of the time, with 2.4 cores idle and the disk at half of its rate. Execution waits for lookups, with their reads and decoding, in 70% of its busy time. Its steps follow each other:
named documents take 31%, pins 38% and embedded copies 19%. The commit waits for leaves in 43% of its own. A burst of reads takes 1 ms each, against 59 µs for one alone, and the disk then idles while the results are used.
The last replicas are again those whose hosts took 2 to 3 cores.

## With the new cache policy, and an early load on half of the replicas

The question: does the [cache's new policy](cache-admission.md) hold 20,000 writes/s, and does loading a waiting block's documents early shorten the execution stage? One machine could not tell that from its noise. So the replicas with odd indexes have it.

Commit f14d0d8 ran on a third set of guests, **whose hosts were much busier**: 25 replicas lost a core or more to them, against 23 in the first run and 7 in the second. So it compares with the first run, and the cache's own gain does not show.

| Offered feeds/s; writes/s | Seconds | Feeds/s | Feed, median; slowest 1% | Writes/s | Write, median; slowest 1% | Proposal to served at half of the replicas | Times the limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| 150,000; 10,000 | 30 | 150,417 | 10; 7,995 ms | 10,044 | 0.41; 4.0 s | 288 ms | 11 by that time |
| **150,000; 20,000** | 45 | 150,250 | 12; 1,532 ms | **9,649** | 1.2; 4.5 s | 472 ms | 6.8 by the write rate |
| The same, after a restart with 128 B a document | 45 | | | 14,667 executed | | 578 ms | |

The first row failed 0.9% of its calls, all feeds, and the second 498 feeds; I did not trace those. None of 3,600 compared answers was wrong, and no write that was read back was lost.
The last row has only the replicas' counters, because I ended the cluster before the generators had written their reports. It took 1.9 reads a write.

| Milliseconds from the proposal, second row: median of 445 blocks; slowest 1% | Half of the replicas | 90% | The last |
|---|--:|--:|--:|
| Committed | 57; 100 | 74; 117 | 114; 422 |
| Executed | 402; 662 | 20,772; never | Never |
| Served | 472; 757 | 20,772; never | Never |

| Mean over replicas | Fastest half | Fastest 90% | Slowest 10% | The last, replica 30 |
|---|--:|--:|--:|--:|
| Feeds/s | 3911 | 2871 | 0.0 | 0.0 |
| Writes executed/s | 9824 | 9845 | 7071 | 7165 |
| Cores: the replica | 4.6 | 4.3 | 2.5 | 4.0 |
| Cores: network and other processes | 0.8 | 0.7 | 0.0 | 0.3 |
| Cores: taken by the host | 0.3 | 0.9 | 3.8 | 1.6 |
| Cores: idle | 2.3 | 2.1 | 1.7 | 2.0 |
| Signature stage busy, % | 5.7 | 6.8 | 9.7 | 6.6 |
| Execution stage busy, % | 58 | 67 | 81 | 91 |
| Commit stage busy, % | 67 | 75 | 94 | 95 |
| Checkpoint in progress, % | 11.8 | 13.6 | 16.7 | 18.6 |
| Disk busy, % | 69 | 70 | 72 | 60 |
| Disk reads/s | 36557 | 32990 | 16885 | 16929 |
| Mean disk read, µs | 1091 | 1452 | 3745 | 2970 |
| Disk reads a write | 3.7 | 3.4 | 2.4 | 2.4 |
| Disk writes, MB/s | 33 | 33 | 23 | 22 |
| Sent to clients, MB/s | 165 | 121 | 0.0 | 0.0 |
| Sent to peers, MB/s | 2.6 | 2.2 | 0.1 | 0.0 |

Twelve replicas fell behind and served under 500 feeds/s, so the fastest half served 3,900 each. Over a quarter lagged, so the pace came back in most samples, and the rate swung between 7,200 and 12,200.

**The early load was dropped.** It loads a waiting block's accounts, named documents and liked posts in the signature stage, and [came back later](block-pipeline.md#loading-ahead-of-both-stages). These are medians of the replicas that lost under a core:

| Without; with | Replicas | Execution busy, % | Commit busy, % | Feeds/s |
|---|--:|--:|--:|--:|
| 10,000 writes/s | 21; 14 | 48; 47 | 54; 55 | 3,367; 3,406 |
| 20,000 offered | 18; 17 | 67; 56 | 70; 69 | 3,421; 3,853 |
| That with 128 B a document | 18; 11 | 61; 61 | 74; 80 | 4,255; 3,715 |

It shortens execution in one row, but the commit is the longer stage in all. One replica that was offered 30,000 writes/s took 20,722, 19,037 and 17,957 without it, and alternately 15,744, 21,155 and 20,530 with it; the host delayed the first of those.

## Five minutes, with loads ahead of both stages

The question: do the [earlier loads](block-pipeline.md#loading-ahead-of-both-stages), which gave one replica 10 to 16%, hold the load for five minutes?

Commit 56e9edc4 ran with 60 million documents in 4,050 MiB, and 120 generators. Twelve replicas lost a core or more to their hosts, so it lies between the two runs above. It took **13,263 writes/s**, which is a fifth of the limit, beside 149,136 feeds/s with a p99 of 877 ms, of which 0.65% failed. Commit 39b53940 has its reports.
Intervals of 15 s had 13,000 to 15,100 in the first three minutes, and 10,400 to 13,500 in the last two. One run on other hosts cannot show a gain of that size.

| Milliseconds from the proposal: median of 2996 blocks; slowest 1% | Half of the replicas | 90% | The last |
|---|--:|--:|--:|
| Committed | 67; 122 | 82; 148 | 120; 8741 |
| Executed | 522; 747 | 3864; 7462 | Never |
| Served | 610; 844 | 3877; 7462 | Never |

| Mean over replicas | Fastest half | Fastest 90% | Slowest 10% | The last, replica 36 |
|---|--:|--:|--:|--:|
| Feeds/s | 3553 | 2856 | 454 | 0.0 |
| Writes executed/s | 13367 | 13405 | 11063 | 6632 |
| Cores: the replica | 4.9 | 4.8 | 3.5 | 2.3 |
| Cores: network and other processes | 0.8 | 0.7 | 0.2 | 0 |
| Cores: taken by the host | 0.3 | 0.6 | 2.5 | 4.4 |
| Cores: idle | 1.9 | 1.9 | 1.7 | 1.3 |
| Signature stage busy, % | 7.2 | 7.9 | 8.9 | 9.5 |
| Execution stage busy, % | 69 | 72 | 69 | 61 |
| Commit stage busy, % | 83 | 87 | 86 | 78 |
| Checkpoint in progress, % | 15.1 | 15.8 | 16.2 | 15.0 |
| Disk busy, % | 73 | 73 | 69 | 73 |
| Disk reads/s | 40715 | 38138 | 24647 | 14424 |
| Mean disk read, µs | 1158 | 1290 | 2331 | 3862 |
| Disk reads a write | 3.0 | 2.8 | 2.2 | 2.2 |
| Disk writes, MB/s | 45 | 45 | 41 | 31 |
| Sent to clients, MB/s | 150 | 121 | 19.2 | 0.0 |
| Sent to peers, MB/s | 2.9 | 2.9 | 3.7 | 1.6 |

**The commit stage still sets the rate, and the pace holds it lower.** Execution is no longer as busy as the commit: 69 against 83% in the fastest half, where it was 79 against 85%. The leader slowed down for lagging voters in 89 of 149 samples.
The disk delivers 41,000 of its 106,000 reads a second, and 1.9 cores are idle. In profiles of ten replicas, loads take 27% of the CPU time, feeds with their loads 26%, commits 21% and the evictor 6%.

The disks had 25 GB. Two replicas ran out of room in their initial load, and copied 12.6 GB from their peers in 54 and 92 s. The state grew from 14 to 21 GB, and the leader's cleaner had only just begun at the end. So this is no steady state.

### What stood in the way

Speed work stopped here, at two thirds of the write rate.

| Obstacle | Measurement | Next attempt |
|---|---|---|
| Entries that a write changes | 7.4 for each write. Half of all loads keep the three copies of each post current, and even without loads the top number would be [about 710](baseline-cpu.md) | Keep a post's like count in one entry, and pay for it in proof bytes |
| A read takes over 1 ms in a burst | It is the disk's own queue. A deeper queue and a deeper pipeline [gained nothing](block-pipeline.md#what-gained-nothing) | Local drives, and fewer reads: 3.0 a write with the feeds, against the model's 1.6 |
| Slow replicas hand their feeds to the quorum | The fastest half serves 3,550 feeds/s in place of 2,500, while it sets the write rate | Spare replicas, or non-voters for the feeds |
| The pace, once over a quarter lag | On in 60% of the samples, with the commit stage 17% idle | Wait only for voters that would then serve their share |
| Every replica executes every write | From 5,000 to 14,300 writes/s, feeds per CPU second fall from 1,166 to 557, though the feed rate differs too | [Sharding](sharding.md) |

## One replica, before the next changes

Commit 664d71fe ran the [baseline](../docs/storage.md#measurements) once, with 30,000 offered writes/s, on 8 vCPUs of an Intel guest whose host was busy. It took 10,427 writes/s there, and 22,000 to 23,500 on [an idle AMD guest](baseline.md#the-baseline-on-disk-after-the-fixes-of-39b53940).
The limit is 66,000, [as counted above](#the-limit). A feed took 7 ms, and the slowest 1% 84 ms; a write 1.2 and 2.1 s.

| Of 5.9 cores, in a profile of 15 s | Share |
|---|--:|
| Feeds: proofs; their loads; sending and HTTP | 15%; 8%; 5% |
| Loads for writes: decoding; the read | 11%; 6% |
| The commit, and its prefetch's descents | 19%; 4% |
| Execution | 7% |
| The evictor | 6% |
| Checkpoints | 5% |
| Intake, signatures and consensus | 8% |
| The runtime and the rest | 6% |

| Of 3 s, in a trace | Waits for other goroutines | Of which |
|---|--:|---|
| Execution | 2.5 s | 1.6 s for the lookups of pins, and 0.6 s for the commit to take its group |
| The commit | 2.5 s | 1.3 s for its leaves, and 0.8 s for the hashing |

No part has a fifth of the CPU time, and 2.1 cores idle while both stages wait for dependent reads. So all of them are worked on: fewer loads, cheaper loads, fewer rounds, and the commit.

**The question for a rehearsal** on four voters of the fleet's size, each with its share of the feeds: what do those guests hold before the changes, and how large must a generator be? One machine has neither their disks nor their network.

They took 10,900 writes/s beside 3,000 feeds/s each, with 3.1 reads a write at 1.3 ms. The commit was 76% busy, the disk 71%, 1.8 cores idled and the hosts took 0.9. Without a replica, three of those disks gave 56,000 to 95,000 reads/s of that size, and the fourth 25,000.
So 20,000 writes/s need at most about two reads each. A generator needed 1.2 of its 4 cores, but hosts took 25 to 53% of three of the eight, so a fleet needs spare ones.

**The question for a second rehearsal**, on 16 voters, of which a quorum ignores the slowest seven: what do the first changes give on such guests, and which `memory` holds the load?

Commit e2eb96e2 ran on quieter hosts than the first rehearsal, so the two do not show its gain. It still had [a loan of memory](memory-loan.md) to the cache. The rows ran in this order, with a restart between them, and compared no answers.
The replicas' figures are the means of the fastest 90%:

| B a document | Seconds | Writes/s | Write p99, s | Read p99, ms | Cores | Execution; commit busy, % | Disk busy, % | Reads a write | Proposal to served, ms |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 64 | 75 | 18,971 | 2.6 | 63 | 5.8 | 86; 84 | 67 | 2.1 | 667 |
| 96 | 60 | 20,208 | 2.2 | 220 | 5.6 | 79; 80 | 61 | 1.6 | 466 |
| 192 | 50 | 19,985 | 0.6 | 55 | 4.7 | 49; 56 | 39 | 0.8 | 198 |

In the last row the median generator's read p99 was 28 ms, and two of the 28 had 181 and 311 ms. So the fleet first measures what each generator loses to its host, and leaves out the worst.

**The question for 60 voters:** do they hold the load for five minutes with 64 B a document, through the cleaner's start? If not, with how much, and what fails first beyond it?

## Sixty voters with cheaper writes

Commit 94b19f90 has [fewer pins](join-index-options.md#fewer-pins-once-frequent-targets-had-copies), fewer rounds of reads, [cheaper loads](load-cost.md), [an overlapped commit](commit-overlap.md) and [the new pace](pace.md).
[fleet.md](../docs/fleet.md#60-voters) has its rates. It took 15,668 writes/s with 64 B a document, against 13,263 on other hosts and 60 million documents, so the ratio of 1.18 is no measurement of the code alone.

| | 64 B a document | 192 B |
|---|--:|--:|
| A feed: median; slowest 1%. The limit is 2.4 ms | 16; 167 ms | 12; 1,655 ms |
| A write: median; slowest 1% | 1.3; 2.7 s | 0.54; 2.2 s |
| Proposal to served at half of the replicas, in multiples of the limit of 41 ms | 17 | 10 |
| The limit of 66,000 writes/s, in multiples of the rate | 4.2 | 3.3 |

| Milliseconds from the proposal: median block; slowest 1% | 64 B: half of the replicas | 90% | The last | 192 B: half | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| Committed | 86; 150 | 105; 180 | 137; 443 | 112; 216 | 137; 267 | 184; 1,950 |
| Executed | 604; 834 | 2,227; 4,230 | 61,225; never | 309; 580 | 4,370; 10,788 | 46,002; never |
| Served | 701; 941 | 2,227; 4,236 | 61,225; never | 410; 730 | 4,370; 10,788 | 47,735; never |

| Mean over replicas | 64 B: fastest half | Fastest 90% | Slowest 10% | 192 B: fastest half | Fastest 90% | Slowest 10% |
|---|--:|--:|--:|--:|--:|--:|
| Feeds/s | 3,651 | 2,890 | 395 | 3,389 | 2,880 | 356 |
| Writes executed/s | 15,711 | 15,667 | 14,881 | 20,056 | 20,025 | 19,002 |
| Cores: the replica | 5.1 | 5.0 | 3.7 | 4.1 | 4.3 | 3.4 |
| Cores: network and other processes | 0.8 | 0.7 | 0.2 | 0.7 | 0.7 | 0.1 |
| Cores: taken by the host | 0.5 | 0.8 | 2.6 | 0.9 | 1.0 | 2.9 |
| Cores: idle | 1.5 | 1.4 | 1.5 | 2.2 | 2.0 | 1.6 |
| Execution stage busy, % | 73 | 77 | 87 | 53 | 64 | 87 |
| Commit stage busy, % | 75 | 81 | 91 | 58 | 66 | 84 |
| Checkpoint in progress, % | 16 | 17 | 20 | 14 | 18 | 25 |
| Disk busy, % | 74 | 74 | 72 | 42 | 46 | 56 |
| Disk reads/s | 42,629 | 39,194 | 26,772 | 14,350 | 14,108 | 12,008 |
| Mean disk read, µs | 993 | 1,147 | 2,098 | 978 | 1,214 | 2,505 |
| Disk reads a write | 2.7 | 2.5 | 1.8 | 0.7 | 0.7 | 0.6 |
| Disk writes, MB/s | 43 | 43 | 42 | 43 | 46 | 53 |

**Up to the 90%, the machines now mostly compute.** The leader's pace was on in none of its samples, against 60% before. In profiles of six replicas with 64 B, loads take 25% of the CPU time, feeds with their loads 22%, the commit 19%, and the evictor 6%.
**The last ones were slower machines**, whose hosts took 3 of their 8 cores, and whose disks answered in over 2 ms. They had less work, and no fault.

**With 64 B the rate fell in each minute:** 17,128, 16,664, 15,840, 15,031 and 13,960 writes/s, at 2.3, 2.3, 2.5, 2.7 and 2.8 reads a write. The documents grew by a tenth, and the index with its deltas had 776 MB at second 230.
The cleaner of the one replica that I checked had not started by then, so this is still no steady state. Sizes between 64 and 192 B were not run on 60 voters.

**Beyond the load, the writes fail first.** At 210,000 feeds/s, the fastest half served 5,370 each and the cluster took 17,836 writes/s. At 30,000 offered writes/s it took 20,266, with the commit stage 78% busy and 1.5 cores idle.
Both runs were 35 s long, on the state that the five minutes had left, and the disks wrote 60 to 68 MB/s in them.

**The generators were a limit again.** Choosing them by what their hosts took was not enough, because that changes. With 192 B, 16 of 90 had a read p99 above 500 ms, and 10 had all the failed reads. Their p99 of verifying a proof was 5 to 27 ms,
against 2 to 4 in the two others that I checked, so I take their hosts for the cause. No run separated that from the SDK's behavior on a starved machine.
Generator 0 also started late in that run, and counted 1,087 likes too many for a new cluster. So its merge used a build without that precondition: no answer of 3,181 was wrong, 1,769 were inconclusive, and no write was lost.
At 210,000 feeds/s, one root was 5,088 ms old when its call ended, and at most 4,801 ms at the SDK's last check.

1,000 voters did not run, which leaves a budget for the faults at 60.

## What stands in the way

| Obstacle | Measurement | Next attempt |
|---|---|---|
| Memory latency | A commit takes 55 µs a write against a limit of about 20, because a new page of 4 KiB [costs 48 ns](commit-overlap.md) on these guests. Two allocators for locality gained nothing | Hosts that back their guests with huge pages, or each leaf in one block |
| Deltas and growth displace the leaves | The reads a write rose by a fifth in five minutes. [Earlier merges](memory-loan.md#tried-and-dropped) only moved them to the cleaner | A smaller delta or stub |
| No large part is left | With 0.8 reads a write, a replica still needs 4.3 to 4.8 cores. The largest stall in a feed's proof, the headers beside its paths, is 1.4% of the process | [Sharding](sharding.md), so that a replica executes fewer writes for each feed |
| Slow machines hand their feeds to the quorum | The fastest half serves 3,400 to 3,700 feeds/s in place of 2,500, while it sets the write rate | Dedicated hosts, or non-voters for the feeds |
