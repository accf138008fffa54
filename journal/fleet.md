# Running on many machines

`docs/fleet.md` has the final figures, and the last two sections the runs behind them. The reports of the earlier runs, and the page that described them, are in commit 941d7b3. Every step below is one run on rented guests, so differences of less than a factor of 2
mean little.

## A brief overload became a permanent one

**Problem.** The first run had 4 replicas and 4 generators of 4 cores each, at 10,000 feeds/s and 20,000 writes/s. It delivered 8
feeds/s. Nothing like it had shown on one machine, where a connection costs almost nothing.

| Change | Evidence | Result |
|---|---|---|
| None | `connect` was 32% of a generator's CPU. Each lost hedge and each timeout closed its connection, and calls had no bound. | 8 feeds/s |
| A bound on requests in flight, newest-first queues, lost hedges finish; reads yield while execution lags. The generators also doubled. | Root age had been 3 s at only 4,000 writes/s. | 4,420 feeds/s, 6 writes/s |
| Reads removed, as a test | Root age was a sawtooth from 0.7 to 5 s: the leader proposed blocks of 16,384 writes far ahead of execution. | 3,232 writes/s |
| The leader paces by the certified rate | On 64 one-core machines, a constant certification time of about 1 s then looked like a queue. | 467 of 2,000 writes/s |
| The pacer also uses execution time, and the SDK backs off | | 1,026 of 2,000 writes/s at 1,000 voters |

`write-backpressure.md` and `client-failover.md` describe those changes. The lesson is that each layer's retry was reasonable
alone. The write path had this fault too: at 60 replicas it executed about 14,000 writes/s, repeats included, and acknowledged 3,226. The leader
received 1.6 GB in that run and a follower 0.4 GB, so writes were forwarded about four times each. `write-backpressure.md` has the fix.

## Wrong guesses

- **"Four cores are enough for a replica."** The estimate was 1 core for 20,000 writes/s. They cost 3 to 5, and the tunnel takes
  another 0.8 at 2,500 feeds/s.
- **"A one-core machine has one core."** With 150 feeds/s, the replica used 0.15 to 0.2, the generator 0.2, and the tunnel 0.2. A
  packet costs about as much as building a feed.
- **"The 1,000-voter election is the risk."** It was not: the first start elected a leader within 2 s of its quorum, in one term, and
  each of the crashes cost one election.
- **"60 voters with 940 followers will be faster."** The default block interval follows the number of voters, not of replicas, so the
  followers got four times as many blocks. Deriving it from the number of replicas was not tried.
- **"86 answers are wrong."** The merge of the run at 220,000 feeds/s reported that. The next run had started while this one drained
  its backlog, so late answers held writes that the model had not been given. With both runs' writes, 0 of 4,995 differed.
  `bench merge --earlier` now accepts an overlapping run.

## Loading the state on each host

`cluster init --hosts` wrote one copy of the state for each replica, which is 200 GB for 60 replicas at scale 0.01. The root is a
function of the content, so `cluster load` builds it on each host instead: 40 s on 8 cores, 58 to 69 s on 4, and 14 s on one core
at scale 0.001. All hosts printed the same root wherever that was compared.

## A bug that only a long fault run found

A client with a clock that was an hour slow accepted five roots 55 to 80 ms past its bound, after all replicas had been paused. One
cause that fits: the leader read its clock and then took the pending nonces, so a pause between the two put a nonce into a block
that was older than the nonce. A nonce root now waits for the next block, which adds one block interval to an exchange.

## The stall "after" the partition of 60 replicas

**Problem.** A run had no certificate for 12 s, two leaders stepped down with "quorum not active", and the report said that this
began 12 s after a 29/31 partition had healed. The suspects were acknowledgements queued behind catch-up bodies, lagging relays,
and a blocked Raft loop.

**All wrong, and so was the date.** The fault times in the report were those of the plan, and a slow power-loss step had delayed
every later one by 25 s. Sorting the 60 logs by time showed that the 12 s were the partition itself.

| Second | From the logs |
|---|---|
| 56 | The ten replicas restart. Their logs are current within 10 s. |
| 91 to 108 | They report `serving`, at heights that are 31 to 45 s old. With a cold cache they execute about as fast as writes arrive. |
| 110 | The partition leaves exactly a quorum of 31, six of them among those ten. The first leader was on the small side. |
| 113 to 122 | Blocks commit, but six signatures are 45 s late. One of the six freezes for 2.3 s at the end of its heap prefault, which ends the second leader. |

So 35 of 60 replicas were unusable at once, and the status hid six of them. Three changes followed:

- A replica that is more than 4 s behind its log reports `catching-up`.
- The prefault is gone, with the pages in the Go heap (`performance.md`).
- A cold replay was 2,400 to 6,000 writes/s, against 35,000 with a warm cache, and it slowed the preload from 24 to 54 s. A replica
  that falls behind now preloads first, on all cores.

Not built: a leader that throttles writes until a returning voter has caught up. It would refuse writes for certain, to shorten a
window in which a second large fault might come.

The two full disks were restarted replicas too. Their replay wrote checkpoints back to back, and several compactions ran at once
on a store of 5.3 GB. Checkpoints are now half as large, and compactions fewer at a time.

## What grew on the leader of 1,000

**Problem.** 1,000 one-core voters held 200 writes/s and not 2,000, with the median machine 42% busy and three leaders in 25 s. No
profile of that leader existed. Counting packets in the simulation, with blocks that take time to send, gave the answer: 4,401 a
second, at about 0.2 ms each. Each row adds one change (`-run PacketRates`, packets sent and received per second):

| Change | 100 voters: leader | median | 1,000 voters: leader | busiest relay | median |
|---|--:|--:|--:|--:|--:|
| None | 2,143 | 208 | 4,401 | 1,107 | 512 |
| Frequent statuses only on links in use, and inside other packets | 1,928 | 84 | | | |
| One response per block | 909 | 60 | 1,379 | 610 | 62 |
| Rows and columns in sections of 6 | 913 | 60 | 630 | 336 | 65 |

- **Statuses** on 62 links were the 21% of a core that an idle machine used. The first version tested idle links only on a replica's
  own suspicion. Stale links then failed one after the other, 400 ms each, and five of the relay's tests missed their limits.
  Telling the neighbors fixed that. In the deeper tree a relay has too few children to recognize an outage alone, so two reports
  of different replicas now count as one.
- **Heartbeat responses** were the surprise. The library answers one with an empty append while a block is in flight. Responses
  are bundled by column and appends by row, so one packet in cost up to 32 out. Larger blocks are in flight for longer, which is
  why this grew with the write rate.
- **Sections** came from a real leader. `relay-tree.md` had dismissed a deeper tree because 2,000 writes/s are an eighth of the
  bandwidth, but the tunnel's CPU time is the limit, and it shares the core with execution. The deeper tree took a failover with
  80 ms on every link from 2.6 to 3.2 s, so messages keep the short path until a term's first commit: 2.8 s.

The random schedules have at most 12 replicas, so they reach neither sections nor sampled acknowledgements. With both thresholds
lowered, 1,500 schedules of 4 to 18 voters passed, and so did 30 schedules of 160 voters with the real ones.

**A real leader without 1,000 machines.** The leader and two relays ran on one-core guests, and 997 replicas on 20 or 31 guests of
8 cores, in a build in which those skip signature checks and never campaign. A run costs 9 to 12 core-hours in place of 300.
The shared guests were 85 to 90% busy, so the root ages of these runs mean nothing, and the first run also had fewer of them.

| Leader, at 2,000 writes/s offered | Acknowledged | Sent, MB/s | `maybeCommit`, cores | Reads answered per second |
|---|--:|--:|--:|--:|
| Two levels, no reads offered | 869 | 6.1 | 0.135 | |
| Sections | 1,651 | 4.3 | 0.130 | 88 |
| Also late acknowledgements sampled, a limit on its reads, and the generator at `nice 10` | 2,018 | 4.1 | 0.092 | 10 |

The leader's core was full in all three. A guest loses 15 to 20% to its host once it is, so the usable core is 0.8. What remains
of `maybeCommit` is a sort of 1,000 positions for each of the 501 acknowledgements before the commit, inside the library.

## The history check of a large run

`faultcheck record` needs to be the only writer, and scans all documents from one process. So the missing checks went into
`bench`: each generator reads back what it wrote, and the merge compares those documents with the model at the height of each
read. A write then takes 16 bytes of a report, and 2.8 million fit what can be fetched from the machines.

## The second runs: 60 and 400 machines

The reports of the first 60-replica runs are in commit 2ca5a02. These runs cost 297 core-hours: 2 for a rehearsal, 214 for 60 replicas and 81 for 400.
Starting the machines was 18% of the second figure and 40% of the third, so the 400 were all that the rest paid for.

| Question | Earlier | Now |
|---|---|---|
| 20,000 writes/s beside 150,000 feeds/s | 3,226 acknowledged | 19,997, with a p99 of 0.75 s |
| The limit of reads | 220,000 feeds/s, from 45 generators of 8 cores | 300,000, from 96 of 4 cores |
| 2,000 writes/s on one-core voters | 1,026 at 1,000 voters | 2,000 at 400 |

Many changes lie between the two columns, and they were not measured one by one at this size. The read limit was the generators': each
machine's tunnel carried about 255 MB/s then and 168 MB/s now. A rehearsal had shown a 4-core generator at its limit near 3,600 feeds/s.

**Two runs were spoiled by a late start.** Distributing the command took longer than the 5 to 8 s that I had left before `--start`. `bench` accepts
a start up to one warm-up late, and then sends the overdue calls at once. The network counters show 7 and 10 s of silence and then up to 2.8 times
the rate. The cluster needed 35 s to settle after 140,000 overdue writes, so `60-first-run` missed the target. It stays in the table as the worse run. `60-target`
differs in a punctual start, 5 s more of warm-up, a restart and another volume; there was no budget to repeat the three sites.

**Wrong guess: "the disk grows by 4 MB/s."** That is the documents. The files grew by 30 MB/s in the first minute and 13 MB/s in the second, with a compaction debt of
4.3 GB, and shrank again when the writes stopped. The next run would have filled the 8 GiB volumes.

**A false alarm of the history check.** It reported 11 receipts from replicas without a quorum, up to 7 s into the partition. The two generators had no write in
any block from second 106 to 120, so all 11 were from blocks before the partition. The check now also requires a block of that time (6d0908a), as
`faultcheck` does.

## Partitions that leave exactly a quorum

Both sizes missed a time limit there. This section has the first analysis. `overload-control.md` and `elections.md` have the changes that followed, and neither run was repeated with them.

**60 replicas: the writes gave way to the reads.** The 31 acknowledged about 15,000 of 20,000 writes/s. Replica 3, the busiest, used 6.8 of 8 cores, served 4,100 to 5,000 feeds/s, and
was 1 to 4 blocks behind. The leader used 3.7 cores. My reading of the code, not tested:

- A replica cuts its reads sharply only at a lag of 1 s (`severeLag`). That works while a faster quorum exists: the slowest replica settled at 900 feeds/s in `60-target`.
- When the quorum needs that replica, the pacer slows the writes first, and kept the root age below 0.9 s. So the replica never reaches that lag, and keeps its reads.
- A replica could tell this case from its own signature being in every certificate, and then cut reads at `mildLag`. The other 30 would have to take them,
  and they already served 1.9 times their share.

**400 replicas: 3.9 s without a certificate.** The last block was at second 86.1. The larger side gave up on the leader at 87.2 to 87.9, had a new one at 89.4 and a certificate at 90.1. The
partition was applied machine by machine, from 85.1 to 88.7. A temporary test in the simulation cut 199 of 400 voters off, the leader among them, with 9 seeds:

| Each machine applies the change | Longest gap at the start | At the end |
|---|---|---|
| At once | 1.08 to 1.14 s | 0.26 to 0.31 s |
| At a random time within 3.6 s | 0.9 to 3.05 s, median 1.4 s | 0.27 to 1.0 s |

So the slow onset can explain most of the 3.9 s, though no seed reached it. My guess is that routes keep passing through machines that are cut off a moment later, and one lost
vote fails a round. The 2.8 s at the end did not reproduce. The real leader then sent 8 to 9 MB/s in place of 0.7, and 109 warnings in those seconds name messages that were delayed. The simulation has
no CPU cost, so relays that are busy catching up are the suspect: that build did not bypass a slow relay.

## A rehearsal of 1,000 voters at 5,000 writes/s

Four replicas ran on one-core guests, and only they could lead. The other 996 ran on 15 or 19 guests of 8 cores, each with its own TLS connections, relay, Raft log and signatures. In that uncommitted build,
each guest executed the blocks once. Its other voters signed those headers after a delay of 0.3 µs for each byte of the block, which is about 110 µs a write. Every answer was verified, but none was compared with the model.

**The cluster did not start.** The routing around slow links had never run at this size. The start-up checks made the guests busy, which made links slow, and the relay's two reactions kept them busy:

| Build | Connections of a replica | Packets that it sends a second | Result after 25 s |
|---|--:|--:|---|
| Every row without a fast path starts handshakes, with no backoff | 700 to 890 | | No leader |
| A wide grid opens extra links only to unreachable rows | 80 to 230 | 700 to 1,300 | Three leaders and no block |
| Announcements of changes are also limited to 50 a second | 110 to 200 | about 450 | Serving after 10 s |

A shared guest has an eighth of the CPU time for each voter that a one-core machine has, so a real fleet might have started. It would have had the same feedback under overload. The limit had a burst of
256 statuses in these runs. That delayed routes in a simulated gradual partition of 400 voters (worst gap 2.9 s in 9 runs, against 2.6 s with no limit), and 1,024 does not.

| 19 guests, one run of 12 to 20 s each | Acknowledged a second | Write p99, max | Root age p99 | Failed writes |
|---|--:|---|--:|--:|
| 2,500 writes/s; a generator of 150 feeds/s on each one-core guest | 2,497 | 1.7 s, 1.9 s | 1.5 s | 0 |
| 5,000 writes/s; no reads on those guests | 4,752 | 2.7 s, 2.9 s | 1.99 s | 0 |
| 2,500 writes/s; the leader is killed | 2,459 | 3.6 s, 4.4 s | 2.7 s | 0 |

The failover left a gap of 2.5 s between certificates, with three possible successors. An earlier run on 15 guests, which were 80% busy and had a longer signing delay, acknowledged only 1,768 of 5,000.

**What limits it now is execution.** At 5,000 writes/s, a one-core follower spent 0.44 of its core: 0.20 on the trees, 0.11 on signatures and under 0.05 on the relay and certificates. The leader spent 0.60, of which the library's
`maybeCommit` was 0.09, and its guest was 97% busy with the tunnel and the host's share. In the first row the generators and reads filled the cores: three of the four guests had a read p99 of 2.9 to 9.8 s, and two had failed reads
in the hundreds. So one core holds 5,000 writes/s, or 150 feeds/s with its own generator and somewhat under 2,500 writes/s, but not both.

## 1,000 real voters

There were three runs, of commit e662928. At 150,000 feeds/s and 2,000 writes/s, 0.09% of the calls failed, write p99 was 7.3 s and root age p99 2.9 s. They cost 427 core-hours, of which starting the machines was 182. An earlier build had held 200 writes/s; its reports are in commit cc41a0b.

**The rehearsal was too hopeful.** It acknowledged 4,752 writes/s, and the fleet 2,353 with five leaders in a minute. The rehearsal's quorum was of fast guests, and its leader shared its core with no generator. The fleet's run also began
while about 100 restarted replicas were still recovering, so it does not show the capacity of a healthy fleet. The first 24 s of `1000-target` look like the window's slow start, at a certificate latency of over 1 s, but I did not confirm that.

**The choice between replay and state sync made restarts much slower.** Its first sample is one second of execution after the store has opened. On a cold cache and a shared core, that was one or two blocks, and it put the replay at 40 to 210 s.
The sync took 22 s in the median and left another cold cache, with a backlog of 22 s. So 300 restarted replicas started over 1,000 syncs, up to six each, and served after 129 s in the median. The tests had a constant cost for each write, and no cold start.
A replica now measures only after its preload, and syncs once for a backlog. That has not run on the fleet, and no test reproduces the loop.

**The partition therefore had no quorum of signers.** Its 501 voters elected a leader, but 109 of them did not serve yet. I had placed the partition 67 s after the restart, going by the 9 to 49 s that 400 voters had needed before that change.
The run says nothing about a partition of a healthy fleet.

**A false alarm of the history check.** The first merge of the fault run reported four lost writes. Generators on the small side had read their writes back so late that the next run had overwritten those profiles. With that run's writes in the
model there are none. Eighty of its generators had been too late to start and sent nothing, so I merged with a build that accepts the other 920 as complete.

## The runs with the segment store

The 4 voters ran 29fb5e1 for the pauses and 26de298 for the crashes, the 60 ran cfc84fd and the 1,000 ran 436b244. The 60 cost about 215 core-hours and the 1,000 cost 518, of which starting the machines was 189. A missing file in my package wasted another 50.

### One core needs more than one thread

**Wrong guess: the window's slow start.** By its own rule, a step to 2,000 writes/s takes a few round trips, not the 39 s that had been bad. The machines had been 92% busy, so a backlog drained slowly whatever caused it.
A rehearsal with simulated followers would have hidden that again, so this one had 150 real one-core voters with a block interval of 500 ms. Each row is 27 s at 150 feeds/s a machine, in this order:

| Writes/s | Change | Time to a certificate, median | Median machine idle | Write p99 | Failed calls |
|--:|---|--:|--:|--:|--:|
| 2,000 | None: four of five endpoints are remote. It was also the first run after the load | 449 ms | 19% | 7.0 s | 3.3% |
| 2,000 | Four of five endpoints are local | 320 ms | 48% | 1.2 s | 0 |
| 4,500 | The same | 1,167 ms | 12% | 6.5 s | 5.1% |
| 2,000 | Also `GOMAXPROCS=3`, after a restart | 237 ms | 47% | 1.2 s | 0 |
| 4,500 | The same | 497 ms | 24% | 5.9 s | 0.9% |
| 4,500 | Also the generator at `nice 0` | 1,790 ms | 9% | 9.6 s | 8.4% |

With one thread, each goroutine that handles a peer's message waits for a 10 ms slice of execution, and a certificate takes about twenty hops. The links then also count as slow: the median replica sent 133 packets a second in the third
row and 34 in the fifth. A replica on one core now runs three threads. Other counts were not tried.

The local endpoints are a change of the experiment and not of the product. So the fall of write p99 at 1,000 voters from 7.3 to 1.4 s has three causes that were not separated there: those endpoints, the threads, and cheaper writes.

### What limits 1,000 voters now

The leader does. At 3,000 writes/s its machine was 5% idle and lost 13% to its host, while the median one was 40% idle. The first 25 s of that run held the rate with a write p99 under 2.3 s, and then it fell behind for a minute. The
150 voters had held 4,500, since their leader has fewer children and a seventh of the acknowledgements. Not tried: a leader that sends each block once, to a relay, and one that skips the signature checks while the quorum does not need it.

The restarts no longer loop: none of 271 replicas with a disk synced, and each of the 30 without one synced once. `TestReplicaSyncsOnceForOneBacklog` fails without that rule. All served before the partition, which cost one election.

**The roots above the bound were the generators' delay.** `bench` now also records the age at the SDK's last check, by its own clock. The greatest was 4,999.99 ms in every run, where the age at the call's end reached 6.0 s with 60 voters and 11.9 s
with 1,000. In the rehearsal, the generators at `nice 10` recorded up to 8.8 s, and at `nice 0` 4,999.8 ms.

The merge of these runs used a build without two of its preconditions. It accepted the 974 reports of the first run, whose other generators had ended with an error before their first write. And it did not require the document count of a fresh cluster,
because generator 0 had started late and counted 27 posts too many. Either would have shown as wrong answers if it had mattered.

### What limits 60 voters on disk

A rehearsal with four such replicas found [the window's false delay](write-backpressure.md#an-overload-with-the-data-on-disk), at 7,700 writes/s. With that and the store's later changes, and a larger data set, the fleet acknowledged 11,800. In the overload, the stage
that reads the disk was 82% busy on average and the commit 70%.

The overload showed a cost of pacing by the quorum that four voters hide. The write rate rises until half of the voters cannot follow. Those refuse reads as `lagging` or slow them, the other half gets them and becomes slower, and 2.4% of the reads failed. Pacing by, say, the
fastest three quarters of the serving replicas would trade writes for reads. It needs each replica's progress at the leader, in acknowledgements that today are merged because they are equal, and it was not built.

### The simulation

At cfc84fd, all of 100,000 schedules pass the checks of safety. Thirty miss a time limit under a slow minority, and in four a failover takes over 6 s (seeds 42427, 54020, 54202 and 67727, not traced). Before, those were 28 and one.

## The runs with the node store

One machine cannot answer these questions, because its replicas share cores, a disk and a network stack. [time-use.md](time-use.md) has the runs that tuned the write rate.

1. Sixty voters on disk: when the leader and 9 others lose power, one disk is replaced, and 29 are cut off from 31, do the new store, flow control and transport keep the limits that 57db603 missed at the same load?
2. 1,000 voters: do the leader's gateways and cheaper writes hold 5,000 writes/s, and do 301 killed voters return within the limits?
3. Sixty voters with as much data as their disks take: does the target load hold for 5 minutes?

Commit 15f20b05 has the reports and the page of the page store's runs, with those of 4 voters. The first two questions ran on that commit, for 105 and 225 core-hours. The third took 265, and [its answer is no](time-use.md#five-minutes-with-loads-ahead-of-both-stages).

| Run | Page store | Node store | Other differences |
|---|---|---|---|
| 60 voters at 6,000 writes/s: serving after a power loss | 13 to 25 s | 6 to 9 s; 18 and 29 s on two slow machines | 1,530 MiB, then 1,050; other hosts |
| Their partition: longest gap; writes/s in it; failed calls | 1.4 s; 2,800; 0.6% | **8.0 s; 250 to 650; 2.6%** | The same |
| 1,000 voters: acknowledged of 5,000 writes/s; feeds/s | 2,875; 138,221 | 3,109; 139,227 | Two voters on each two-core machine, because only 500 machines were available |
| 300 of them killed: longest gap; median and longest restart | 3.3 s, in a partition; 34 and 96 s | 2.4 s; 17 and 84 s | Five times the feeds; no generator beside a killed voter; no partition or empty disk |

The overload of 1,000 voters left 264 writes with an unknown outcome, because a generator asks for only a minute. So 2,850 and 2,826 of the two runs' comparisons are inconclusive. None is wrong.

### A bare quorum of unequal machines

The partition was worse than with the page store, for two reasons.

**The gap was the price of ignoring slow voters.** From second 65, the host of replica 1 took 4.4 of its 8 cores and its disk answered in 2.5 ms. It executed 3,200 of the 6,000 writes/s while it served no read, so the leader
[rightly ignored it](flow-regressions.md#a-slow-tail-of-voters-limited-the-rate), and it was 79 blocks behind when the partition made it the 31st. No rule can give that quorum 6,000 writes/s. Only a leader that always waits for its slowest voter would have avoided the gap.

**The low rate afterwards is a fault of the window.** Each replica then had 1,000 to 3,000 queued reads. The reported capacity fell from 800,000 units a second to 35,000, yet the stages of the slowest voters were only half busy. A block of 50 writes took
them 50 ms in each stage on average, mostly waiting for a core. The cost divides that wait by the block's size, and a bare quorum takes the highest of 31 such costs. A block may take 200 ms at that cost, so the blocks shrank to their least size.

| Option | Assessment |
|---|---|
| Split a small window into two blocks, not four | By calculation 1,000 to 1,700 writes/s, with one more constant. Not built |
| Estimate a block's fixed time and its cost for a unit separately | The real fix, but blocks of one size cannot tell them apart, so it needs probing. Not built |
| A voter that the quorum needs refuses reads sooner | It moves 2,500 feeds/s from each slow machine to the fast ones, which served 9,000. Not built |

None would have met the limit on these machines, and each needs a fleet to check it.

### 1,000 voters: the leader is no longer the limit

Before, the leader's core was full at 3,000 writes/s while the median one was 40% idle. Now the leader uses a tenth more CPU time than the median voter, and all cores are full together. A voter spends 0.46 of a core on 3,300 writes/s and 140 feeds/s,
and a quarter of the core goes to the tunnel and the kernel. Ten such voters took 3,900 of 5,000 writes/s in a rehearsal, so the size of the cluster costs a fifth, and the rest is the cost of a write. Voters that fell behind started 60 state syncs.

That rehearsal's first merge named 11 lost writes. It is the false alarm described above: two generators read their writes back at heights that the next run had written, and the merge lacked that run. With both runs in the model, the real fleet has none.

## Details of the reported runs

The reports `1000-*` are of commit 15f20b05, `60-faults` is of a56a27fd, and the others are of 94b19f90. Commit 7988aeee has the first `60-faults`, which the sections above describe, and b6c787a2 has that of 39569b67. [docs/fleet.md](../docs/fleet.md) has their tables.

- In `1000-faults`: the first new leader lost the leadership as the 300 returned. Nearly all failed writes were refused in the 8 s after that restart.
- With 60 voters, hosts took 0.8 to 1.1 cores from the average replica, and about 3 from the slowest tenth. Those fall behind, and their feeds move to the others, which then execute fewer writes.
- All failed reads are those of 3 to 10 generators, whose own p99 is seconds. Inside the replicas, up to second 200, 97.6% of the queries of `60-memory-64` and 99.1% of those of `60-memory-192` took under 51 ms.

## The faults at 60 voters, repeated

**Question.** The earlier `60-faults` was made for release 39b53940. Since then writes became cheaper, a bare quorum's blocks follow the median voter's cost, and a needed voter chooses between replay and state sync differently.
At the same load and with the same faults, does a certificate now come within 3 s, do at most 0.1% of the calls fail, and is every answer and acknowledged write right? If not, is the cause the backlog of a voter that the quorum needs?

One machine cannot answer it: the load takes about 400 cores, and the earlier miss came from machines of unequal speed. The smallest cluster is the earlier one, with 60 replicas of 8 cores and 90 generators of 4.
Each replica's heights, CPU time and steal time are sampled every second. The sides of the partition are chosen by index.

**Method.** One run of 39569b67, for 116 core-hours, after a rehearsal with 4 replicas for 3. Replicas 26 to 34 and the leader, 10, lost power, and 30 also its disk. The larger side was 0 to 30, so it needed six restarted voters, the empty one among them.
The generators were 90 of 100: two of the others had 5 to 6% steal time in a test of 25 s, and all the rest under 1%. Applying the second partition took from second 86.1 to 89.9, and healing it from 108.1 to 110.3. The merge had `--isolated-generators 88,89 --isolated-seconds 88,109 --isolation-margin 2`.
The rehearsal had the same faults for one of four voters, at 3,300 feeds/s and 3,000 writes/s. Its longest gap was 1.0 s, and it missed no limit of the promises.

**Answer.** All three hold, and the run showed no bug.

| | For 39b53940 | 39569b67 |
|---|--:|--:|
| Longest time without a certificate | 8.0 s | 1.1 s |
| Longest time from a proposal to a read | 9.7 s | 1.0 s |
| Failed calls, without those of the two generators during their isolation | 514,949 of 20,155,969 | 0 of 20,159,348 |
| Failed calls, with them | 564,790 | 40,798 |
| Writes/s in the partition | 250 to 650 | 6,100 from second 90 to 108, with the backlog of its onset; 2,500 in the worst second |
| Serving after the power loss | 6 to 29 s | 3.9 to 4.7 s |
| Serving with an empty disk; its copy | 34 s; 3.4 GB in 21 s | 13.6 s; 3.0 GB in 10.8 s |
| Answers compared; wrong | 1,800; 0 | 4,950; 0 |
| Writes read back; lost | 848,114; 0 | 958,233; 0 |

| Replicas: least, median and greatest mean | All 60, seconds 60 to 85 | The 31, seconds 93 to 107 |
|---|--:|--:|
| Feeds/s | 2,312; 2,510; 2,517 | 2,518; 5,101; 5,922 |
| Busy cores of 8, with the tunnel | 2.7; 3.3; 4.8 | 3.4; 5.0; 6.0 |
| Cores lost to the host | 0; 0.1; 2.3 | 0; 0.1; 2.5 |
| Share of the time in the commit stage | 0.11; 0.15; 0.34 | 0.18; 0.26; 0.47 |

**What the run does not show.**

- **The code's share of the gain is unknown,** because the hosts differ. The average replica lost 0.2 cores to its host, against 0.8 to 1.1 in the other reported runs of 60.
- **No needed voter had a backlog,** so [that limit](pace.md#the-gap-of-a-quorum-that-needs-a-lagging-voter-open) remains. From second 84 to 91, none of the 31 was over one block behind the fastest.
  Before the partition, and apart from the election and the restarts, one voter served a root older than 1 s: replica 18, whose disk took 18 to 99 ms for a read from second 46 to 49. Its root became 2.7 s old, and it caught up within a second. A partition at that time would have been close to the 3 s.
- **The partition caused no election,** because the second leader, 24, was on the larger side.

**The nearest case to the earlier one** is replica 18 from second 91 to 98. It lost 3.9 to 4.2 cores to its host and its disk took 3 to 5 ms, where the earlier run's slowest had lost 4.4 at 2.5 ms and executed 3,200 writes/s.
It cut its feeds to between 500 and 1,300 a second, executed all writes, and stayed within 5 blocks of the log. No root of the 31 was sampled at an age above 0.7 s.

**The empty disk misses the target of 10 s,** though not the promise of 60 s. The copy ran at 276 MB/s with 4.3 to 6.7 cores busy, the tunnel included. Joining and replaying the 11 s of writes that had arrived meanwhile took 2.8 s, at 26,000 to 32,000 writes/s. Nothing was changed for it.

**The isolated generators** failed calls until second 119, one timeout after the heal. The one that I examined had its four cores full from second 110 to 119, while it verified its backlog. The reports do not say when a failed call began.

## The faults at 60 voters, with the leader cut off

**Question.** Execution, flow control and the clients have changed since 39569b67, and that run's partition left the leader among the 31. At the same load, with the leader among the 29, the 31 must elect a leader with every one of their votes while they take
over the reads of the others. Does a certificate still come within 3 s, do at most 0.1% of the calls fail, and is every answer and acknowledged write right? If not, is the cause the backlog of a voter that the quorum needs?

One machine cannot answer it, and the smallest cluster is that of the previous run, for the same reasons. The run is made once. The replicas are asked for their leader about 30 s before the partition.
The smaller side is 31 to 59, as before. If the leader has a lower index, it changes sides with replica 31.

**Method.** One run of a56a27fd, for 124 core-hours, after a rehearsal with 4 replicas for 2.5. Replicas 26 to 34 and the leader, 50, lost power, and 30 also its disk. Replica 40 then led, so no replica changed sides. All 60 named it as the leader at second 86.
Applying the partition took from second 86.3 to 88.7, and healing it from 108.1 to 111.0. The merge had `--isolated-generators 88,89 --isolated-seconds 88,110 --isolation-margin 2`. The generators were the 90 of 100 with the least steal time, which was at most 1%.

The rehearsal also cut off the leader. Its longest gap was 1.3 s, and its connected generator failed no call. Its merge still reported 0.13% failed calls: its partition healed 5 s before the end, and the merge does not exempt the isolated generator's calls that finish after the measurement.

**Answer.** The certificate comes in time, and every answer and write is right. **The limit on failed calls is missed, with 0.28%.** The cause is a needed voter's speed, and not a backlog from before the partition. The run was not repeated.

| | 39569b67, leader among the 31 | a56a27fd, leader among the 29 |
|---|--:|--:|
| Cores that the average replica lost to its host | 0.2 | 0.8, from second 60 to 85 |
| Longest time without a certificate | 1.1 s | 1.3 s |
| Longest time from a proposal to a read | 1.0 s | 2.5 s |
| Failed calls, without those of the two generators during their isolation | 0 of 20,159,348 | **57,350 of 20,157,752** |
| Failed calls, with them | 40,798 | 110,277 |
| Writes/s from second 90 to 108, of 5,870 offered to the 31 | 6,100 | 4,800 |
| Serving after the power loss | 3.9 to 4.7 s | 4.5 to 6.8 s |
| Serving with an empty disk; its copy of 3.0 GB | 13.6 s; 10.8 s | 22.4 s; 17.6 s, with 1.5 cores lost to the host |
| Answers compared; wrong | 4,950; 0 | 4,950; 0 |
| Writes read back; lost | 958,233; 0 | 922,944; 0 |

The code, the hosts and the fault all differ, so the two runs neither show nor exclude a regression.

**The election was quick.** The first of the 31 gave up on the old leader at second 88.5, and all followed replica 25 at 88.7. From second 82 to 89, none of them was over 5 blocks behind the log.

**In the partition, 22,931 writes failed.** Replica 15 lost 4 of its 8 cores to its host in every interval that I examined, and its disk took over 4 ms for a read. The median one of the 31 lost 0.3 cores and took 0.9 ms.
Replica 15 had followed 6,000 writes/s only by shedding three quarters of its reads. As a needed voter it was the last in most seconds, and the window gave the quorum 4,800 to 4,950 writes/s. So the leader's queue grew, and calls failed from second 97.

| Replica 15, seconds | Cores lost | Feeds/s | Writes/s | Share of the time in the commit stage | Blocks behind the log, at the end |
|---|--:|--:|--:|--:|--:|
| 60 to 85 | 4.0 | 710 | 6,003 | 0.78 | 3 |
| 93 to 107 | 4.1 | 574 | 4,932 | 0.66 | 5 |
| 110 to 115 | 4.0 | 816 | 3,130 | 0.70 | 21 |

**After the heal, 21,798 reads and 12,333 writes of the connected generators failed,** which is more than in the partition. The 29 were over 200 blocks behind, and the first of them served at second 113.8. Until then every certificate needed replica 15, which now fell behind.

| Second | Committed height | Executed by replica 15 | Certified | Median root age of the 31 | Feeds that the 88 generators verified in the next second |
|--:|--:|--:|--:|--:|--:|
| 110 | 1502 | 1501 | 1498 | 0.6 s | 145,458 |
| 111 | 1512 | 1504 | 1503 | 1.0 s | 147,043 |
| 112 | 1522 | 1510 | 1510 | 1.3 s | 107,072 |
| 113 | 1531 | 1513 | 1513 | 2.1 s | 803 |
| 114 | 1539 | 1519 | 1519 | 2.4 s | 89,425 |
| 115 | 1550 | 1529 | 1544 | 0.5 s | 227,521 |

A root of over 2.25 s [no longer passes by its timestamp](../docs/spec/http.md#freshness), and the replicas refused 127,000 queries as `lagging` in seconds 113 and 114. The waiting reads then arrived together: 87,597 queries were refused as `overloaded` in second 115, and 21,095 reads failed in it.

**The probable cause of that lag is the window; this is inferred, and not traced or reproduced.** `Histogram.GetPace` takes the cost of the fastest quorum of all live voters, including those that are too far behind to sign. Once the 29 report again, replica 15's cost no longer counts, although its signature is still needed.
The samples agree: in two of those seconds its blocks had 1,170 and 1,320 writes, against 490 in the partition. Counting only the voters that can sign might avoid it. That was not built: the failures within the partition alone are 0.11%, it would shrink the window after every mass restart too, and only another fleet could check it.
`TestKnownIssueRecoveringVotersHideTheCostOfANeededVoter` shows the rule. [Serving the catch-up](bugs/failures-after-a-partition.md) also costs the 31 CPU time, and the samples do not separate the two causes.
