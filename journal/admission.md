# One admission for the work of clients

## Problem

Only small reads had a queue that yields to consensus and execution. Every other request ran at once on its own goroutine, and the Go scheduler has no priorities. So a flood of
[result lookups](bugs/result-lookups-bypassed-admission.md) or of [handshakes](bugs/tls-handshakes-halted-the-cluster.md) stopped the certificates.

## Design

The event loop's queue now admits everything. `docs/serving.md` has its rules.

| Option | Why not |
|---|---|
| A semaphore for each kind of request | On one core a handler runs to its end and never finds the semaphore taken, so the backlog stays in the run queue ([overload-control.md](overload-control.md)). Each one can also take its share of the processors beside the others |
| A fast path while the queue is empty | The same: a thousand runnable goroutines each find it empty |
| Everything in the queue of reads, in one order | An overload of reads would fail writes, nonces and health checks |
| Fixed priorities among the kinds | Anyone can send the highest kind |
| Shares by a declared cost | A handshake, a status and a lookup from disk have no common unit but time |
| A flow for each address | Each phone has one request, so an overload would be served oldest first, and every answer would be late |
| Fair shares of measured time, by class and by 32 hashed flows | One client in 32 [shared a flow](bugs/flood-shared-a-flow-with-another-client.md) with a flood of its own kind |
| **That, and a client without a queued request takes the shortest flow** (chosen) | It needs a map of the clients with queued requests |

These were rejected by reasoning, and not built.

**The rank below execution** has two parts. A worker yields to the runtime's network poll after each batch, as before, and a batch now also ends after 2 ms. Tasks that continue on their own
goroutines are bounded by the number of runnable goroutines, from `runtime/metrics`, which is read only while more tasks are active than there are processors.
On one core the loop has one worker, where it had three.

## Method

A 32-vCPU Intel Xeon guest at a load of 20 to 100 from other work. **The same binary differed by 20 to 50% between runs.** One voter ran on pinned vCPUs, and the generators on up to seven others.
*Disk* is `large-app.json` at scale 0.003 in 512 MiB, and *memory* is `social.json` at 0.05 in 2 GiB. Recorded feeds were replayed without verification, in a closed loop with an address for each
connection. `proofjoin bench --samples 0` sent the writes. A run has 5 or 6 s. The later builds also have the other changes since 39b53940.

## Floods of one kind

Memory, one vCPU, 1,500 connections, beside 500 writes/s and 200 feeds/s, of which none failed in either version. One run each, before and after:

| Flood | Answered within 1 s, of the rate of 8 connections | Others' read p99, ms | Others' write p99, ms | Longest time without a height, ms |
|---|--:|--:|--:|--:|
| Status | 103%; 97% | 334; 10 | 729; 162 | 382; 157 |
| Endpoints | 73%; 89% | 122; 9 | 346; 172 | 208; 150 |
| Lookups of 150 keys | 113%; 82% | 139; 14 | 257; 173 | 145; 145 |
| Nonces, on about 4,000 connections | 8,427/s; 8,455/s | 191; 12 | 287; 158 | 304; 155 |
| 500 writes of unknown keys | 1%; **57%** | 289; 158 | 1,057; 741 | 600; 290 |

The size of a body was first only an offset to the hash. The last flood then filled every flow, and the others' write p99 was 6.0 s. So large bodies have their own flows.

## Reads and execution

Disk, three vCPUs, feeds on 600 connections. Alone, the voter answers 8,000 to 15,600 feeds/s or executes 4,500 to 8,000 writes/s. The first rows are one run each:

| Variant | At 1,500 writes/s: execution, ms a block | Feeds/s | Both overloaded: feeds/s | Writes/s |
|---|--:|--:|--:|--:|
| At most 4 runnable goroutines a processor, for all classes | 51 | 6,079 | 1,387 | 3,624 |
| No such limit, and batches of 50 ms | 89 | 4,330 | 2,695 | 2,450 |
| That with batches of 64 and three times the active tasks | 117 | 3,488 | 2,500 | 1,456 |
| At most 16, and priority for a short block | 39 | 5,135 | 2,139 | 2,718 |
| 39b53940, three runs alternating with the next two rows | 59; 48; 54 | 7,069; 9,077; 8,062 | 1,773; 3,019; 1,936 | 3,935; 5,091; 4,345 |
| 4 except for queries, and priority for a short block | 89; 33; 35 | 2,897; 7,361; 5,982 | 1,896; 2,980; 3,352 | 1,828; 2,569; 3,321 |
| **That, and only one worker waits for the run queues** (chosen) | 29; 24; 31 | 7,908; 11,114; 7,922 | 2,744; 2,904; 3,885 | 2,748; 3,543; 3,140 |

- **My wrong guess was one limit for all.** A write overload fills the run queues by itself, so on two vCPUs the feeds fell from about 800 to 340 a second. A limit of 16 for all would put 40 ms of
  RSA signatures ahead of each step of a block, so only queries are exempt.
- **Priority whenever a block executes** was not built, because a write overload always has one. An earlier prototype of it halved the feeds. So priority lasts 40 ms from the end of a pause. No other
  duration was tried. It replaced the rule that shortened the batches from 250 ms of lag.
- **Workers that yield count each other as runnable.** Three of them also kept yielding at the limit of active tasks, which is the difference between the last two rows.
- `faultcheck run --kinds overload --faults 2 --processors 1` passed before that last change, with a goodput of 102 and 97%, at most 260 ms between certificates, and no failed call of 65,386.

## Cost

Both versions ran at once on the same two vCPUs, and the load alternated each second. The figures are the medians of eight turns, whose ranges overlap in every cell:

| Feeds per CPU second, before and after | 2,000 feeds/s | 16 connections | 200 connections |
|---|--:|--:|--:|
| Memory | 5,280; 5,185 | 8,137; 8,185 | 9,174; 9,167 |
| Disk | 3,402; 3,282 | 3,970; 4,093 | 4,348; 4,101 |

In a profile of the last cell, the choice of the next task took 1.3% and the yields 1%.

| Writes/s in an overload, alternating | Before | After |
|---|--:|--:|
| Memory, two vCPUs | 10,655; 13,851; 14,823 | 13,118; 18,321; 12,172 |
| Disk, three vCPUs, before the last change | 5,687; 7,343; 6,156 | 6,075; 6,369; 7,958 |

The hash fills the flows unevenly, so the longest one turns to newest first before a single queue would. With 600 connections, the answered feeds' p99 rose from 66-87 to 137-244 ms,
and with both overloaded from 80-126 to about 450 ms.

## Eight processors

One voter on 8 vCPUs of an otherwise idle AMD EPYC guest, with the generators on 24 others. *Disk* is the baseline of `docs/storage.md`, and *memory* is `social.json` at 0.05 in 8 GiB.
`benchmarks/flood` sends feeds on 600 connections, and `proofjoin bench` offers at least twice the write capacity. The variants switch in one process every 4 or 5 s, in a fixed order.
Each cell is the range of three runs. [The switches](prototypes/admission-switches.patch) apply to 664d71fe.

| Both overloaded, in thousands a second | Disk: feeds | Writes | Memory: feeds | Writes |
|---|--:|--:|--:|--:|
| Each alone, at 664d71fe | 20.8-25.1 | 18.6-28.6 | 67-73 | 43-111 |
| 664d71fe | 10.1-12.5 | **5.6-6.3** | **11.7-17.9** | 59-75 |
| An eventfd for each worker | | | 14.4-22.3 | 42-74 |
| **That, and a batch as long as its yield** (chosen) | 12.0-12.9 | 4.9-6.9 | 17.1-17.8 | 45-55 |
| That without execution's priority and the limit of runnable goroutines | 13.2-15.1 | 5.4-8.5 | 19.8-20.6 | 43-49 |
| No yield at all | | | 14.9-19.6 | 48-65 |
| The chosen row with 100 active tasks, in place of 50 | 12.8-14.3 | 3.6-5.6 | | |
| With 24 | 7.4-8.0 | 13.4-16.6 | | |
| 664d71fe with 16 | 4.9-5.7 | 16.4-16.9 | | |
| Each alone, on another guest and with the later changes to the store | 21.5-24.1 | 27.9-31.5 | | |
| Beside queries, at least 32 other disk reads, as before | 11.3-12.3 | 9.4-14.7 | | |
| At least 64 | 9.4-11.1 | 9.2-15.1 | | |
| **At least 96** (chosen) | 9.9-12.1 | 12.3-17.3 | | |
| At least 128 | 9.8-10.7 | 15.0-18.1 | | |

- **My wrong guess was that the reads lose.** From disk the writes did, with a quarter. `ReadScheduler` left execution and the commit one batch of reads, whose time includes the wait for a processor.
  With 96, the reads keep 46 to 54% and the writes 42 to 58%. It is the least number of batches above a third of the 256 reads in progress, so it should also hold at a saturated disk, which was not run.
  **It may cost `liked-pages` its feeds** in a write overload, because those [need 70% of the disk](cache-admission.md#feeds-first-at-the-disk). That was not run either, and is why 128 was not chosen.
- **Fewer active tasks** also split evenly, but 3,900 feeds/s need about 25 of them, so bursts would queue.
- **The longer batch is for latency.** From memory, 3,500 feeds/s beside a write overload had a p99 of 92 to 133 ms, and now 31 to 61, with a write rate that the noise hides. From disk it stayed at 29 to 51.
  With the later store it was 30 to 45 ms with 32 other reads, and 27 to 40 with 64. It was not measured with 96.
- **From memory the reads keep a quarter**, even without any yield. So the Go scheduler's division among the goroutines is the limit, and not the admission.

### Large profiles beside a write overload

With `large-profiles.json`, 10 million documents in 610 MiB and 2,500 feeds/s, a write overload raised the read p99 to 159, 1,434 and 8,389 ms at 7693afe1, with failed reads. 39b53940 had 48, 68 and 2,933 ms,
and took a quarter of the writes. **These runs found no cause.** [A later one did](#feeds-that-became-large-reads). These runs used [switches](prototypes/large-profiles-switches.patch), 8 cores and a busy guest with a shared disk.
The first three rows are one run of 8 s each. The last is the range of the unchanged variant in two runs.

| Writes/s | Read p99, ms | Index (about 130) and cached leaves, MB | Disk reads/s: queries | Lookups and large queries | Execution and prefetch | Background | Read, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0 | 77 | 280 | 25,800 | 5,200 | 0 | 0 | 560 |
| 300 | 48 | 275 | 25,500 | 3,900 | 1,700 | 0 | 570 |
| 1,200 | 100 | 222-251 | 32,700 | 5,300 | 7,400 | 1,200 | 840 |
| 1,000-1,200 of 24,000 offered | Seconds, with half of the feeds served | 171-207 | 25,600-25,900 | 6,600-7,100 | 11,200-12,600 | 1,900-3,500 | 830-870 |

- **The feeds alone need about half of the disk**, which read 1,100 to 1,650 MB/s in the best overloaded runs. So 2,500 feeds/s is far more than a tenth of this replica's capacity.
- **Writes take the feeds' cache as well as the disk.** At 1,200 writes/s a feed needs 13 reads in place of 10, and in an overload the cached leaves fall from about 150 MB to 40 to 80. The likely cause of the regression is
  therefore the higher write rate itself. A limit on the writes' share of the cache was not tried.
- **No switch restored the feeds:** a minimum of 32 other reads, counting each 5 KiB as a read, batches of 128 KiB, a limit of 64 or of 8 other reads, or the priority of queries for lookups and large queries.
  The variants took turns of 3 or 4 s, and each inherited the backlog of the one before, so a small gain would be hidden. Execution's lag never lowered the limit of 36 active tasks in the run that counted it.
- **The earlier pin limits did not either**, with a p99 of 6.2 s in one run. Without writes they halve the feeds' reads (14,600/s against 26,700), but the bytes stay at 545 MB/s.
- The longer prefetch was not switched off, and 39b53940 was not run again on the busy guest.

### Feeds that became large reads

Sampling the queue showed what the disk's counters had hidden: **the class of large reads had a backlog throughout**, at a quarter of the read capacity. Its reads were [feeds with over 1 MiB of misses](bugs/cold-feeds-became-large-reads.md).
The same data ran on 4 vCPUs of a guest at a load of 60 to 300, with a shared disk that gave 17,000 to 44,000 reads/s. Alone, the replica answered 2,800 to 4,000 feeds/s, or executed 2,100 to 3,000 writes/s.
Each figure is one run of 8 s beside 12,000 or 24,000 offered writes/s, and no answer was compared.

| Variant | Feeds/s offered | Not answered within 1 s, a second | p99, ms | Both overloaded: feeds/s | Writes/s |
|---|--:|---|---|---|---|
| 9e84cc87, and it with the later queue | 1,000; 1,300; 1,500; 1,500 | 13; 34; 36; 41 | 957; 650; 881; 1,030 | 1,041; 1,109; 1,284; 1,641 | 885; 367; 618; 739 |
| Large reads with priority at the disk, and 8 at once | 1,500 | 103 | 715 | 1,276 | 900 |
| A small read may load 8 MB, without a bound on its memory | 1,500 | 17 | 523 | 2,101 | 1,224 |
| **That, with 1 MiB outside the cache** (chosen) | 1,300 in six runs | 0; 0; 1; 1; 6; 78 | 83; 274; 84; 377; 482; 681 | 2,097; 1,970; 1,712 | 955; 1,098; 1,164 |

- Both overloaded, the feeds now keep about half and the writes a third or more. The runs with 6 and 78 refusals a second got 27,000 to 29,000 reads/s from the disk, and the best 44,000. I did not measure their capacity at that time.
- **Feeds at over half of the capacity still lose:** 9% of 2,000 a second, and 17% of 2,500 on 6 vCPUs, against 18% before. A feed needs about 13 reads in place of 8, because the writes take its cache.
  With the writes' third, that leaves about half. A bound on the writes' share of the cache was not built: most of it is the memory that waits for old snapshots, which the feeds' own misses fill too.
- **Pausing execution while reads queue** was rejected by reasoning. It would be a second controller of the write rate, and cannot tell a replica whose reads have half from one whose reads have a quarter.

### More workers beside continuous execution

`social.json` at 0.05 from memory, with 600 connections of feeds and a write overload, on that busy guest. A cell has the feeds/s of single runs of 5 s, and then their writes/s, in thousands.

| Variant | 1 vCPU | 3 vCPUs |
|---|---|---|
| Each alone | 9.5-12.9; 9.0-12.8 | 23-34; 28-46 |
| One worker for each processor, as before | 2.4, 1.9, 1.8, 1.6; 8.5-11.2 | 10.0, 10.3; 35-37 |
| A batch twice as long as its yield | | 9.0, 8.8; 30-31 |
| Four times as long | | 10.2, 9.4; 32-38 |
| Preemptions do not count toward a batch | | 9.1, 8.8; 30-31 |
| Two workers, always | | 12.6, 12.5; 25-30 |
| Two beside continuous execution, unless a query waits for the disk | 2.5, 2.6, 2.3, 2.8, 2.7; 6.5-9.5 | 9.2, 11.0; 21-26 |
| **Three under those conditions** (chosen) | 3.2, 3.2; 7.0-7.6 | 10.7, 9.2; 16-23 |

- **My wrong guess was the length of the batches.** Only the number of goroutines changes the share. The last two rows ran later, while other processes took up to half a core of the three.
- **From disk, further workers took too much.** On one vCPU the writes kept 30 and 60%, against 69 and 85%. With the last condition they kept 46 and 57%, against 34 and 56% for the former build in the same turns.
- Further workers at all times would lengthen each other's yields in a read flood, and with them the waits of consensus. That was not run.
- **On 4 vCPUs that no other process used**, three alternating runs had 17,600 to 21,600 feeds/s and 36,000 to 41,000 writes/s, against 12,000 to 16,400 and 39,000 to 47,000 for 9e84cc87. Alone, they had 38,900 and 51,000.
  So the reads keep 45 to 55%, where they kept 31 to 42%. The generator limited the writes at times. Eight processors were not run again.
- **The writes pay for it below their capacity too.** An independent test sent 8,000 writes/s, about 70% of one voter's capacity, beside a feed overload, in two pairs of runs side by side.
  08dd37e4 refused 2,048 and 6,144 writes, with a p99 of 8 to 9.5 s. 9e84cc87 refused none, with 2.3 to 3.4 s. The feeds rose from about 1,400 to 2,400/s.

### Who waits for a processor

An execution trace of 664d71fe has 3 s of the baseline in a write overload, with 2,500 feeds/s:

| Goroutines | Running, s | Runnable, s | One wait: median; p99, ms | Waiting for the disk or its limits, s |
|---|--:|--:|--:|--:|
| Feeds | 5.8 | 12.5 | 0.08; 6.3 | 15.4 |
| Execution's workers | 2.8 | 7.0 | 0.12; 5.4 | 26.6 |
| The commit's workers | 3.1 | 2.7 | 0.28; 11.9 | 0.1 |
| The main goroutines of execution; of the commit | 0.4; 0.3 | Under 0.06; 0.17 | | |

Execution waits four times as long for the disk as for a processor. A feed waits 1.7 ms for processors and 2 ms for the disk. Its runs are short, with a p99 of 1.2 ms, and the commit's reach 15 ms.
So reads wait behind the commit more than the reverse. A fifth of the feeds' runnable time, and two fifths of the commit's, follow a wait for the mutex of the slab heap.

## The two rules that use lag

Three voters had one busy vCPU each and a quorum of two, and the third had a sixth of the memory. The ranges cover three runs of 14 s, with 2,800 writes/s and 900 feeds/s from the SDK:

| | Read p99, ms | The slow voter's feeds/s, of 300 | Its median root age, s |
|---|--:|--:|--:|
| Both rules | 140-326 | 13-60 | 0.2-2.6 |
| Without the halving | 180-204 | 12-26 | 1.4-4.0 |
| Without `busy` | 121-177 | 9-26 | 1.8-3.1 |
| Neither | 99-217 | 13-32 | 1.3-3.3 |

So on one core neither shows, because the SDK leaves a slow replica by itself. Under a flood beside 1,500 writes/s, that voter's root was at most 1.4 and 1.7 s old with the halving, and 1.7 and 2.5 s without.
**I deleted the halving, and restored it.** [The leader's pace](pace.md) assumes that a lagging voter gives up its reads, and one with idle cores would answer fast and keep its clients. These runs cannot show that case.

## Floods at three times the capacity

`benchmarks/floods.sh` floods the leader of two voters over TLS from 5,000 addresses, in an open loop that exceeds `max_connections`. Its other clients are one SDK process that knows only that replica.
*One vCPU* of the busy guest has 4 million documents in 384 MiB, and runs for 60 s. *Eight* of the idle guest have 10 million in 1 GiB, and run for **only 15 s**. Each cell is one run.
**No run had an election, or 0.8 s without a height.** Bold misses the target of 80%, or of 0.1% for calls of other kinds.

| Flood | One vCPU: answered within 1 s | Others' failed reads; writes | Eight: answered within 1 s | Others' failed reads; writes |
|---|--:|--:|--:|--:|
| Handshakes | 105% | 0; 0 | 108% | 0; 0 |
| Feeds | 89% | 73%; **13%** | 155% | 12%; **4.3%** |
| Large queries, on one vCPU for 45 s | **5%** | 0.02%; 0 | **9%** | **15%; 17%** |
| Lookups of 150 results | **40%** | **1.2%; 1.1%** | 181% | 0; 0 |
| Lookups of 2,000 | **14%** | 0; 0 | 82% | 0; 0 |
| Status | **76%** | 0; 0 | | |
| Nonces | 251% | 0; 0 | | |
| One write of an unknown key | **41%** | **6.7%**; 11% | | |
| 500 such writes | **25%** | 0; 9% | **49%** | 0; 0 |
| Writes of the SDK, whatever their latency | 110% | 0 | | |

- The capacity is that of 32 connections, or 1,500 for nonces and 4 for the large queries on one vCPU. That is too few where a share exceeds 110%, so those floods had less than three times the true capacity.
  On the busy guest the capacity for 150 results was 1,584 in one run and 4,980 in another, so its shares are rough.
- The large queries on eight vCPUs ran before their waits for memory [counted as queued](bugs/floods-evicted-other-clients.md). On one vCPU they did not reach the connection limit.
- Before, in runs of 15 s on one vCPU, the others lost 26% and 18% of their reads and writes beside status requests, and 17% and 19% beside lookups of 150 results. 500 unknown writes had 4%.
- **Admission before the body** first gave those 3%: each refusal left input unread and closed its connection, and the handshakes took the core. The rest of the body is now discarded.

### With compared answers

The script's capacity for lookups had depended on whether the last 30 s had results, which explains the range above. One run of the other client now spans all floods, and compares its answers.
These are floods of 60 s on one vCPU of the busy guest, with 5.8 million documents in 384 MiB, after [the changes to uploads](bugs/queued-uploads-delayed-each-other.md). Each is one run.
**None of 5,000 answers was wrong**, no write was lost, and no run had an election or 0.5 s without a height.

| Flood | Capacity, a second | Answered within 1 s | Others' failed reads; writes |
|---|--:|--:|--:|
| Status | 5,845 | 80% | 0; 0 |
| Feeds | 1,150 | 83% | 54%; **16%** |
| Large queries | 12 | 83% | 0; 0 |
| Lookups of 2,000 results | 254 | **55%** | 0; 0 |
| One write of an unknown key | 13,490 | **53%** | **2.1%**; 2.6% |
| 500 such writes | 658 | **39%** | 0; 0 |

- The large queries' capacity was measured for 6 s, and 19 a second were answered during the flood, half of them late. So their share is no evidence of a gain.
- **Where the rest goes.** In profiles of the floods of large bodies, the other client took about 30% of the core. The collector took 11%, the 20 accepted handshakes a second 5%, refusals 5 to 8%, and the loop's yields and choices 5%.
  These are of the whole core, and so half as much again of what the flood has. No single one would reach 80%.

## Large reads and the budget

Large reads [waited for memory before their admission](bugs/large-reads-were-served-oldest-first.md), in an order of their own.

| Option | Why not |
|---|---|
| Admit first, and stay active while waiting for memory | On one core, a read that waits for 48 MiB blocks every other large read |
| Admit first, and wait for memory in the order of arrival | Beside slow downloads the whole backlog moves to the budget, where one address delays all others |
| That, and a flow with a waiting read starts no other | Written first, and not run. Slow downloads from many addresses would block every flow, and so every size |
| A class for each size of attempt | New reads' first attempts would overtake the later attempts, and waste them |
| **Admit first, and queue in a class for the size only if memory is lacking** (chosen) | The one active task of such a class waits, which no other task may |

The first, second and fourth were rejected by reasoning.

With `benchmarks/floods.sh` on one vCPU of the busy guest for 15 s, 2 of a capacity of 52 a second were answered within 1 s before, and 39 of 48 after. The median answer fell from 8.0 to 0.23 s.
Two runs of 60 s had 50 of 80 and 30 of 52, with hardly a late answer and no failed call of the other client. **That is 58 to 62%, below the target.** I did not find where the rest goes.

## Result lookups on one core

A flood of lookups of 2,000 results loses its goodput in three ways. The figures are from two profiles on one vCPU:

- **Each doubling of a body [released its task](bugs/upload-queued-at-each-growth.md)**, and each further admission takes a round of 32 flows. That is fixed.
- **The flood's handshakes** took 32% of the core about 10 s after its start, while it was opening its 2,048 connections. After 30 s they were negligible, so short runs suffer most.
- **With 2,048 queued uploads**, the collector took 15%, and receiving requests 13%, most of which are then refused. The lookups had 40%.

Lookups of 150 results have a small body, and got 70% in one run of 15 s without any change.

## Other clients at the connection limit

Feeds flooded one vCPU for 25 s. Each row is one run, and none is a fix:

| Variant | Answered within 1 s | The other client's failed writes | Their p99, s |
|---|--:|--:|--:|
| As it is | 69% | 219 of 5,497 | 8.8 |
| The other client uses the Go SDK's own transport, which negotiates HTTP/2 | 77% | 0 of 5,300 | 2.3 |
| [Typed refusals](prototypes/admission-queue-limit.patch) keep the queue to half of `max_connections` | 77% | 0 of 5,378 | 7.3 |

- **The failures need HTTP/1.1**, which `proofjoin bench` uses. Its reads and writes share one pool, so reads that wait in the flood's flows can hold every connection that it has. An HTTP/2 stream replaces an overdue request without an accept.
- **The limit of the queue was not kept.** It refuses the whole excess, which is affordable at 1,400 feeds/s from disk, but [not for a feed from memory](overload-control.md). The flood still had 857 failed calls a second, and the writes stayed slow.
- **Accepting every connection** was not built. Nothing tells the other client from the flood before its request, so each accept would cost a handshake.
- **A pool of HTTP/1.1 connections for each path** did not help. With it, `proofjoin bench` lost 6% of its writes beside feeds, and 8% of its reads beside unknown writes, in runs of 30 s.
  The SDK closes all its idle connections once a request is silent, which a held one is. That would explain it, but was not tested.

## What remains

- **A flood that holds every connection fails calls that need a new one.** No request is known before its accept. An HTTP/1.1 client whose own reads are of the flood's kind loses its connections with them, and then its writes fail too.
- **On one vCPU, floods of large bodies and of unknown writes get [39 to 55%](#with-compared-answers).**
- **Small writes of unknown keys from many addresses** share the flows of honest writes, which only the account's lookup tells apart.
- **Beside a write overload, reads from memory keep only about a third** on one to three processors, and reads from disk half.
- **Limits that are still separate.** A round of signature checks has batches for three quarters of the processors, each of which is now a task.
  An accept has no admission, and each waiting write looks up one result at each new root without a task. Both rules of lag stay, because neither was shown to be redundant:
  only `busy` moves a client to another replica, and only the halving gives a lagging voter more than a third of its disk.
- **Not run:** a bare quorum of 31 voters under a read overload, a saturated disk, and floods over HTTP/2.

## The scheduling rules

| Condition | What happens |
|---|---|
| A worker has started 16 requests or worked for 2 ms | It lets all other work of the process run first. It may then work for as long as that took, up to 20 ms |
| [Too many](../docs/serving.md#memory) requests are active, most of them waiting for the disk | Only a class without an active request starts one |
| Four goroutines wait for each processor | The same, except for queries, which keep their share in a write overload |
| A block with writes executes, in the first 40 ms after a pause of execution | A worker yields after 2 requests. Beyond one active request for each processor, another starts only while no goroutine waits |
| Execution continues beyond those 40 ms, and no query waits for the disk | Up to three workers run for each processor, because Go divides the processors among goroutines |
| Execution lags the newest certificate, or is far behind the log | The same, and the requests that are active at once fall with that lag. A write overload alone does not cause this on a replica of the quorum |
| A flow has requests that have begun | They go first, and up to 20 ms ahead of other flows, so no work is wasted. One that waits 8 s for its next step is refused as `overloaded` |
| A flow's oldest request has waited for a fifth of the time in the next row | Its newest requests go first, so those that are answered stay fast |
| A new request has waited 0.5 s, 3 s if it has writes or looks up their results, or 8 s as a large read | It is refused as `overloaded` once another arrives in its flow, and a handshake is closed. So a burst has 8 s to drain. A long queue also extends the time up to 8 s, so that refusals do not use up the processors |
| Execution lags the log by 0.4 s | Calls that can use another replica are refused as `busy` |
| The replica leads more than 200 replicas for each of its processors | It answers 10 reads a second, and refuses the others as `overloaded` |

A write's checks take a step for each 8 KiB, and its receipt another. A flow of large reads has one power of two of their cost.
