# Where the time goes

## Question

One replica on 8 cores holds the brief's 20,000 writes/s for 50 s, at the read rate of its disk. One machine cannot show what 60 do: how far the slowest
replica is behind the median, whether disks, cores or coordination set the pace, and what the network costs. `benchmarks/timeuse` records that beside each replica.

## Method

Sixty voters of 8 cores hold 50 million documents in 3,050 MiB, which is 64 B each. Seventy-two generators of 4 cores offer `large-app.json`, with the commands of [fleet.md](../docs/fleet.md#commands).
That is the brief's fleet and load, with **a fortieth of its documents**: a guest's disk has 32 GiB. The guests are AMD EPYC on shared hosts, 2 ms apart. Each load ran once, in the order of the rows.

```sh
timeuse record -disk vda -duration 2m -output replica-$INDEX.json.gz    # beside each replica
timeuse table -from $START -to $END replica-*.json.gz
```

The recorder polls the heights every 20 ms, so each time is about 10 ms late. Waits inside a stage come from `proofjoin profile 'trace?seconds=3'` on five replicas, and CPU shares from profiles of fifteen.

### The limit

| Step | Least time | Counted as |
|---|--:|---|
| A block is committed everywhere | 7 ms | Two relay hops of 1 ms out, back and out again, and one sync |
| It is executed | 35 ms for 1,000 writes, which is 10,000 a second | 1.6 reads a write, [as modelled](store-studies.md), at the 46,000 reads/s that such a disk has served. The CPU needs 7 ms beside that, at 53 µs a write on 8 cores |
| It is served | 4 ms | Two hops for the signatures, and two for the certificate |
| **Proposal to served** | **46 ms**; 81 ms at 20,000 writes/s | |
| **A feed** | **3 ms** | One round trip, one read of 0.7 ms, 33 µs of proving and 250 µs of verifying |
| **Writes/s** | **29,000** | 46,000 reads/s at 1.6 a write |

## Before tuning: 8fc98aa

| Offered feeds/s; writes/s | Seconds | Feeds/s | Feed, median; slowest 1% | Writes/s | Write, median; slowest 1% | Proposal to served at half of the replicas | Times the limit |
|---|--:|--:|--:|--:|--:|--:|--:|
| 150,000; 10,000 | 30 | 143,903 | 10; 132 ms | 8,974 | 2.9; 9.6 s | 427 ms | 9 |
| **150,000; 20,000** | 45 | 144,523 | 11; 8,585 ms | **6,179** | 5.4; 10 s | 351 ms | 4.7 by the write rate |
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
