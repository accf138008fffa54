# Backpressure on writes

[execution-credit.md](execution-credit.md) has replaced the window. The [last section](#one-window-one-queue-one-refusal) describes it as of 57db603, with today's queue and gate. The others describe cc41a0b and how it came about.

## Problem

Raft commits faster than replicas execute. Without a limit, a write overload ages the roots until reads fail too, and
large blocks make a healthy leader look stalled. The limit must not cost throughput when certification is slow for
another reason. It took five versions, and each failed on a case that the one before had not been tested on.

The simulated figures are from `TestOverloadKeepsRootsFresh` (4 voters, unlimited load, 100 Mbit/s links, 20 s) and
`TestSlowDisksStillCommitPayloads` (syncs of up to 500 ms, light load, 150 payloads offered).

## The leader

| Version | Overload: leaders, worst root age, link use | Slow disks: payloads | How it failed |
|---|---|---|---|
| 1. Empty blocks while the newest certificate is 1.2 s old; 8 MiB blocks | 7, 10.6 s, 50% | | Each leader drowned in the backlog of the election |
| 2. Also a block size that grows by 32 KiB and halves (435ad78) | 1, 2.9 s, 98% | 4 | Slow disks alone exceeded the age |
| 3. The age minus its recent minimum (bbd81b8) | 1, 2.8 s, 98% | 148 | On real machines at twice their capacity, root age was a sawtooth up to 5 s |
| 4. A window of uncertified bytes: rate × (base latency + 400 ms) (5a9ae06) | 1, 0.9 s, 99% | 145 | Pauses shrank the window |
| 5. The highest rate of the last 1.5 to 3 s (0dc5561) | 1, 1.2 s, 99% | 145 | |

Versions 1 to 3 limit a rate and learn of a queue a second later, by which time a high rate has queued several seconds. A
window limits the queue itself.

Version 4 read every late certificate as a lower capacity. On one core, checkpoints and garbage collection paused
execution for 200 to 500 ms whatever the block size. The window fell from 512 to 113 KiB, and blocks of 100 writes left
the core idle between the pauses.

On 64 one-core machines, a version before 5 carried 700 of 2,000 writes/s at 0.27 cores, with a steady root age of 1 s. The likely cause
is that one fast certificate resets the base latency, and every later one then looks like a queue. Latency alone cannot
tell the two apart, so 39916d4 adds direct evidence: the leader may always propose what takes 70% of its measured
execution time, up to 1.5 times the certified rate. `TestPacerDoesNotMistakeSlowCertificatesForOverload` models this. I did not repeat
the run on those machines.

## Ingress

The window fixed the root age and not the writes. Four one-core replicas at 30,000 writes/s offered, 20 s, one run each:

| Version | Median root age | Acknowledged |
|---|---|---|
| Leader version 3 | 2.4 s | 3,400/s, none in the last 7 s |
| Version 4 and a limit from single requests' latency | 0.6 s | 3,000/s, none in the last 8 s |

The leader's log showed why: the cluster certified about 8,500 writes/s while clients saw 300. The pool was first in, first
out, so it served only writes whose 3 s requests had ended, and their retries were refused. Three changes followed.

- The pool drops a write after 1.5 s.
- The limit uses the mean of half-second periods. A hedge of a pooled write finishes early, and single samples took that
  for spare capacity.
- The allowance for bursts is twice the limit, and four times only after a stall. Four times the limit is over 3 s of
  work. Without any allowance, a failover would refuse writes that the cluster can absorb a second later.

With execution slowed to 200 µs a write, so that the capacity is constant at about 4,200/s, 15,000/s offered gave 3,400 to
4,900/s with a p99 of 1.0 to 1.6 s, after a first 7 s with a p99 of up to 7.8 s.

## What was still weak then

Without that artificial cost, the results on a shared machine (load average 50 to 110) were erratic. Four replicas of two
cores, 40,000/s offered, 20 s (`proofjoin bench --write-rate 40000 --read-rate 20 --scale 0.0001`):

| Commit | Acknowledged | Worst root age |
|---|---|---|
| Before the window | 9,700/s, falling toward 0 | 4.9 s |
| 0dc5561 | 23,600/s | 1.8 s |
| 39916d4, first run | 1,900/s | 4.7 s |
| 39916d4, second run, with less other load | 9,200/s | 2.6 s |

In the last run, execution took between 22 and 450 µs a write in phases of seconds. These runs cannot separate the commits
from that noise. When the capacity falls several times over, the window and the limit are too large for a few seconds,
and admitted writes take up to 8 s, retries included.

## One queue, at the leader

**Problem.** On 60 machines the cluster executed about 14,000 writes/s and acknowledged 3,226. The limit above was for each replica,
with a start of 2,048 writes and a burst of twice that, so 60 replicas admitted about 20 s of work. The leader dropped the excess in silence,
each replica sent it again every second, and a write that was proposed 2.5 s earlier went into a second block. No local limit can be right,
because a replica knows neither the capacity nor its share of it.

**Method.** The figures below are from 8 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest. The fault injection build adds 1 ms to each write
(`write_cost`), so 16 replicas have a capacity of about 950 writes/s. Four generators offer 2,850/s for 15 s after 6 s, alternately:

| Version | Acknowledged/s | Its last 5 s | Write p50 | Root age p99 | Calls that timed out |
|---|---|---|---|---|---|
| A limit on each replica (a72fedd) | 643, 723, 651 | 405, 593, 484 | 3.1, 3.8, 4.7 s | 1.7, 1.5, 1.7 s | 1,856, 3,395, 3,718 |
| The leader refuses | 900, 902, 906 | 893, 886, 885 | 0.84, 0.85, 0.82 s | 0.73, 0.71, 0.71 s | 0 |

At 800/s offered, 16,120 writes were forwarded and 16,120 executed. The steps, each in one run:

| Step | Evidence | Result |
|---|---|---|
| The pool refuses by age and tells the origin; no resend | The table above | 924/s |
| A throttle before the signature checks | Four one-core replicas with a real capacity near 8,000/s forwarded 65,000/s of 24,000/s offered, retries included, and acknowledged 2,008/s | 2,141/s: it ended during each pause, and the whole overload came in again |
| The throttle lasts while it refuses anything itself | | 9,075/s. The dataset was also smaller, and the same cluster acknowledged 8,200 of 8,000/s offered just before. |

- **A refusal without an overload ends the throttle.** The throttle does not distinguish accounts, so after a short overload one flooding account kept
  it active for all. `TestOneAccountCannotStarveTheOthers` failed in 1 of 14 runs on busy cores, and in 6 of 8 with the throttle forced on for 0.5 s;
  now in 0 of those 8. Four replicas and the generator on 4 vCPUs, offered 24,000 writes/s, acknowledged 6,116, 4,607 and 2,360/s before and 7,843, 6,839
  and 8,733/s after, in alternating runs. That is too noisy to show a gain, but shows no loss.
- **Age, not length**, decides, because it needs no estimate of the rate. The short delay of an overload is the usual form of CoDel for servers.
- **A stall is not an overload.** Its time counts for at most 500 ms, or each election would refuse its backlog. At first only proposals advanced
  that clock. A backlog of execution then looked like a stall, and in the first seconds of an overload the pool proposed writes whose requests were
  about to end. I first changed the test to skip those seconds, which was wrong. Certificates now advance the clock too, and the test in its
  first form acknowledges all but one of about 1,270 executed writes, up from 818 of 2,321; the pacer's changes below are part of that gain.
- **Not built:** an acknowledgement for each forward, since a lost one is rare and the client's hedge covers it; and a broadcast
  admission probability, with which one flooding account would have lowered everyone's.

### Fairness

A default limit of operations a minute would either slow imports or be too high to protect anyone. An order costs neither. The first version
served 8 KiB of each account in turn, oldest first. With expensive writes a block is smaller than that, and the flooder's oldest writes filled it.
Accounts without a backlog now go first. An import of 200,000 posts took 7.3, 7.3 and 7.2 s before the new pool and pacer, and 8.1, 7.0 and 7.5 s with them, with no refusal.

### The pacer

It followed the leader's own certified roots, and 39916d4 added the leader's execution time. A leader that executed 2.8 s late then
acknowledged 1,369 of 2,500 writes of 4 KB. It now follows the quorum's certificates, which the leader collects without executing, and all 2,500
succeed. The handover stays at 3 s: a leader has more work than a follower, so a lower limit would replace it again and again in an overload.

The execution-time rule also held the latency near 1.5 s whenever something else was the bottleneck, so it had to go. What it had fixed then came back.
The model of `pacer_test.go` offers half the capacity, and certificates suddenly take 0.5 to 1.5 s:

| Version | Share of the offered load, over 10 or 20 seeds |
|---|---|
| Base latency as an average of light blocks | 20 to 101%. One seed, the test's, had hidden this. The window learns a longer base only at its minimum, and needs 30 s to grow back. |
| A probe behind a third of the bytes; a third less latency means a queue | 51 to 102%: jitter often passes for a queue |
| The probe's latency extrapolated to an empty queue (chosen) | At least 95% on 20 seeds. With slower decay of the base, 1 of 300 seeds is below, at 94%. |

Four further mistakes, each now a test:

- The rate was bytes over a block's latency, although the oldest of those bytes were nearly done. That overestimated it up to tenfold for a
  probe, and the worst latency was 1.8 s instead of 0.56 s. It now counts from when they reached the head of the queue.
- A window is useless when execution becomes 30 times slower. The leader now stops while a certificate is overdue.
- Each late certificate started a probe instead of shrinking the window, so each block took the whole pool: 3,359 writes executed, 210 acknowledged,
  for as long as the load lasted. The end of a probe now caps the rate and the window.
- Blocks of 10 KB counted as light and raised the base. From a proposal to a read took up to 4.2 s at the start of `write-overload`, and now 2.8 s.

### Still weak

The fastest quorum sets the rate. With costs spread from 1 to 2 ms over 16 replicas, 1,900/s offered gave 573/s of the quorum's nominal 667, and
no read failed, but the slower replicas fell behind until clients refused their roots. Pacing by a larger share of the replicas would need each to
report its progress, and was not tried.

## A limit by the load

**Problem.** `faultcheck run --kinds write-overload --faults 3 --seed 9305` took up to 3.5 s from a proposal to a read. A trace of each proposal,
execution and certificate showed two causes. The load is about 6 KB in each interval, and executes in 350 ms during the fault.

| Time after the first slow block | Event |
|---|---|
| 0 | The window is 524 KB, which is 9 s of the load. It follows the capacity, and nothing had ever lowered it. |
| 0.28 s | The first certificate shows 18 KB/s. The highest rate of the last 3 s hides that. |
| 0.64 s | The second is late, and the window falls to 293 KB. |
| 1.1 s | The oldest block is overdue for the first time, because each certificate had replaced it with a younger one. 11 blocks are committed, and the last takes 2.84 s. |

At the third fault, one prompt certificate after the previous overload raised the window from 16 to 300 KB. The pool's backlog went out as one block
of 39 KB, which alone took 2.2 s.

The backlog is the bytes in flight at the slowdown, divided by the new capacity. So those bytes must follow the load, and not the capacity.
I had expected to replace the window with such a rule. Three designs that did so lost throughput, in the model that is now `pacer_model_test.go` (30 seeds).
"Jitter" is its case of certificates that suddenly take 0.5 to 1.5 s, at 5,500 writes/s and half the capacity, over the first 20 s.

| Design | Worst latency at 350 writes/s, 3.5 times the capacity | Cost |
|---|---|---|
| The window alone | 2.8 s | Jitter carries 4,800/s |
| One window: the average load of the last second, capped by the last certificate's rate | 1.5 s | It grows too slowly. At 20,000/s with certificates of 0.1 to 0.4 s, 23,000 writes were refused in 20 s, up from 0. |
| One window: slow start, capped likewise | 0.9 to 1.2 s | With headroom, latency reached 12 s in an overload under jitter. Without, jitter carries 3,600/s. |
| One window that decays unless a certificate renews it | 0.9 s | Jitter carries 1,400 to 3,600/s |
| The window, and a second limit that slow base latencies lift | 1.5 s | Jitter carries 4,100 to 4,300/s. Light blocks of expensive writes can also raise the base, and so lift the limit. |
| The same, lifted by the commit latency (**chosen**) | 1.2 s | Jitter carries 4,800/s, or 4,300/s if the commits stay fast |

The commit latency is the signal that the earlier attempts lacked. It includes the links and the disks and no execution, and it is known before the first certificate.
Each further rule came from a trace of the model's worst seed, at 7 times the capacity just after an earlier overload:

- After a burst, the limit still held 8 blocks of the steady load: 5.6 s. The time without a certificate is now limited too.
- Certificates that arrived together each multiplied the limit: 7.6 s. Growth now follows the elapsed time, which gave 3.4 s.
- Doubling in 100 ms instead of 65 ms took the worst burst at 6 times the capacity from 3.15 to 2.6 s, and the wait of a load that starts from 0.40 to 0.52 s.

Small blocks would make a backlog slow, so the next one follows a certificate at the next tick. The limit cut 3 of about 590 blocks in three real runs at 18,000 writes/s.

### A constant delay

The limit made one case worse. With the leader killed and a required voter executing 565 ms late (`--kinds lag-quorum --faults 7 --seed 9401`), write p99 rose from 1.7 to
4.1 s. The commits were fast, the new leader's first certificate was late, and its window fell to 17 KB. It did not probe, because the process was under 8 s old and so seemed to have just
done that. The trace also showed the remedy: 5 KB in flight took 575 ms, and 18 KB took 570 ms. Two blocks of equal latency behind different queues now set the base latency without a probe.

My first condition accepted any two such blocks. In a real overload it held by chance in two of four runs, whose root age p99 was 2.1 and 2.3 s against 1.5 and 1.6 s. The first block must now
have no queue, and three more runs had no such case. In the model, a step to 1.3 s at 350 writes/s refuses 153 writes with the window alone, 742 with the limit, and 8 with both and this rule.

### Results

On 8 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest at a load average of 13 to 52. "After" is aec7ae3, and "before" lacks the commits from 3a84d15 on.
The fault runs after the change ran four at a time. The benchmarks alternated, and are `proofjoin bench --replicas 4 --scale 0.002 --read-rate 100 --duration 20s --samples 0`.

| Run | Before | After |
|---|---|---|
| `--kinds write-overload --faults 3`, seeds 9305, 9311, 9312 and 9313: longest time to a read | 2.85, 2.95, **3.09**, 2.71 s | 1.48, 1.63, 1.71, 1.57 s |
| Their applied writes | 5,207, 5,413, 5,101, 5,014 | 5,584, 5,629, 5,458, 5,593 |
| The same with 20 ms for each write instead of 10, by `go build -overlay` | **5.5 s**, seed 9305 only | 2.01, 2.27, 2.42, 2.28 s |
| `--kinds lag-quorum --faults 7`, seeds 9401 and 9403: write p99 | 1.7, 4.1 s | 2.1, 2.0 s |
| `--kinds lag-all --faults 7 --seed 9401`: write p99 | 1.8 s | 1.4 s |
| 13,000 writes/s, all acknowledged: write p99 | 204, 228, 191, 213, 216, 223 ms | 248, 226, 216, 195, 222, 217 ms |
| 24,000 writes/s offered for 15 s, with the replicas on 4 vCPUs: acknowledged | 7,825, 9,214, 8,501/s | 9,424, 9,078, 8,171/s |
| An import of 200,000 posts into those replicas, one commit earlier | 5.9, 4.1, 5.2 s | 3.7, 5.1, 5.3 s |

Two benchmarks at 482b605 were too noisy to decide. At 18,000 writes/s, six runs each had a write p99 of 317 to 1,020 ms before (median 528) and 449 to 1,376 ms after (median 543).
At 30,000/s offered, with the generator on the replicas' vCPUs, 6,550 to 13,749/s were acknowledged before (median 7,851) and 7,100 to 9,893/s after (median 8,035).

Still weak, in the model unless a command is given. Nothing was repeated on many machines.

- With certificates of 300 ms and commits of 120 ms, the limit is lifted, and 3.5 times the capacity still takes up to 4.0 s.
- A load of 20,000 writes/s that starts on an idle cluster with certificates of 50 to 150 ms waits up to 0.96 s, up from 0.72 s.
- Jitter with fast commits refuses 20,000 writes in its first 30 s, up from 14,000.
- A leader that receives 1.3 s late still stops for its overdue certificate. `--kinds slow-links-inbound --faults 5 --seed 9402` had a write p99 of 3.6 s before, and at 153e8b7.

### A flooding account in an overload

Ending the throttle at a refusal without an overload was wrong when the other accounts alone exceeded the capacity. The throttle admitted mostly the flooder's writes, so the leader saw no overload,
refused only the flooder, and ended the throttle. That repeated every 6 to 10 s. `runFlood` drives the real pool and throttle, with a capacity of 40 writes in each interval:

| Offered by the others, and by the flooder | Admitted for each proposed write: before, after | The others' share of the blocks: before, after |
|---|---|---|
| 120, 120 | 3.4, 1.5 | 88%, 96% |
| 120, 360 | 5.1, 1.5 | 61%, 84% |
| 60, 400 | 6.8, 2.9 | 64%, 83% |

The throttle now excludes the refused account for 10 s and continues for the others. Never ending it gave the others as little as 11% of the blocks, at three quarters of the capacity. Returning the credit of refused
writes still admitted 2.6 to 5.5 for each proposed one. In the last row the credit meets the others' demand, so the throttle still ends at times; the test uses 80 instead of 60, which gives 1.5.
A request that mixes the flooder's writes with others is admitted whole. None of this was measured on a real cluster.

## One window, one queue, one refusal

**Problem.** By cc41a0b a write crossed a count of held writes, a throttle with excluded accounts, the pool's size, its waits on a clock of their own, the pacer with
probes and a detector of constant delays, and a load limiter that existed to repair the pacer. The pool sorted all of its writes for each full block. And 5 s without
a quorum at 70% of the capacity failed 6 to 7% of the writes of a 26 s run. Commit 1a132af replaced the limiters with package `flow`; its parent has the old code.

**Method.** The model of `pacer_model_test.go` became `flow/model_test.go`. It keeps the old scenarios and their limits, and gains 10. The old pacer ran in the same model.
The constants were chosen by a random search on 25 of the test's 100 seeds, so the margins are thin, and the table also gives 2,000 seeds. Real runs had 4 voters and the generator on 3 pinned
vCPUs of a 32-vCPU AMD EPYC KVM guest at a load average of 25 to 39.

### The window

The old design needed two limiters because its window followed the capacity. One that follows the certified rate is the lower of load and capacity by itself. What remains is
to tell a slow link from a queue. An empty block does that without a probing state: behind a queue its certificate follows its predecessor's at once, and behind a delay it keeps its distance.

| Worst of 100 seeds, and of 2,000 | Old | New |
|---|---|---|
| Capacity falls to 1/6 of the load, worst of five cases: latency | 2.7 s, 3.2 s | 2.95 s, 3.5 s |
| The same, 2 s after slow links have recovered | **7.5 s**, 12.0 s | 2.6 s, 3.2 s |
| 120 ms of fixed cost in each block, 5,000 writes/s offered: rate | **1,899/s** | no refusal |
| 1,000 voters, 5,000 writes/s: refusals | **9,028** | 0 |
| Four stages on a disk whose speed varies, 20,000 writes/s: p99 | **1.48 s** | 0.60 s |
| Those stages in an overload, nominally 20,000/s: rate | 13,301/s | 15,039/s |
| One stage in an overload: latency | 0.58 s | 0.75 s |
| Execution becomes 0.4 to 0.9 s late: wait | 0.38 s | 0.94 s |

The new window is worse in the first row and the last two. On the real cluster, three times a capacity of 950/s gave a write p50 of 0.80 to 0.82 s before and 1.11 s after, at the same executed rate.

What failed on the way:

- **Any empty block as a measurement.** Followers learn of a commit from a heartbeat when the link is full, so a block that had waited kept its distance of 100 ms by chance. The delay then fed on
  the queue, and voters deposed the leader in 5 of 6 seeds of `TestOverloadKeepsRootsFresh`. I had landed this because the one seed of that test passed. It now runs four.
- **A distance of 250 ms**, alone or with a pause that forces it, fixed that and never learned a real delay: 2,184 and 2,387 of 5,500 writes/s under jitter. 150 ms does both.
- **A cap on each step of the delay** fixed nothing that the distance does not, and made two scenarios worse on 2,000 seeds. It was removed.
- **Blocks of half the window** left the slowest stage of the real pipeline 67% busy while writes were refused. They became a quarter, in a longer horizon.
- **A lowest rate of 40 KiB/s** let the longer horizon double the smallest window. Writes of 25 ms each then took 2.6 s to a certificate, and now 1.9 s.

A step from 0 to 5,000 writes/s on 1,000 voters refuses 11,407 writes with the old limiters and 15,300 now. Neither can grow faster than its round trips, and a larger first window would break the promise for expensive writes.

Each rule switched off in turn, with the worst scenario that then misses its limit:

| Without | Scenario | Result |
|---|---|---|
| The limit on bytes | Slowdown by 6 | 13.7 s to a certificate |
| The stop for an overdue certificate | The same | 3.5 s |
| The cap on the rate's growth | Slowdown by 6 just after an overload | 7.8 s |
| The fall of the delay | Slowdown after slow links have recovered | 19.7 s |
| The measurement of the delay | Links that become slow | 496 of 5,000 writes/s |
| Three times the delay as the horizon | Certificates of 0.5 to 1.5 s | 279 of 5,500 writes/s |
| The slow decay of the rate | Links that become slow | 6,925 refusals |
| The assumed delay under a backlog | Blocks with a high fixed cost | 166 of 5,000 writes/s |
| The smallest block | The same | 197 writes/s |
| The largest block | Four stages on a varying disk | 12,731 of 20,000 writes/s |
| The larger block when nothing is uncertified | A load that starts | 1,049 of 30,000 writes/s |
| The next block as soon as there is room | Four stages on a varying disk | 4,737 writes/s |
| The start from the previous leader's blocks | 1,000 voters | 1,599 refusals |
| The least distance of a measurement, with no cap on its step | A saturated link, in the simulation | Root ages of up to 11 s |

Removed with no scenario missing a limit: the probe, the detector of constant delays, the commit latency, the second limit, and the two periods of rate samples.

### The queue and the gate

| Without | What fails |
|---|---|
| The longer wait after a stall | `TestQueueAbsorbsTheBacklogOfAStallOnlyBelowTheCapacity`: refusals at 70% of the capacity |
| The wait of 200 ms | `TestOverloadedQueueFillsEachBlockAndRefusesTheRestQuickly`. This is a latency limit and no promise. |
| Backlogs | `TestOneAccountGetsOnlyTheCapacityThatOthersLeave` |
| The lower threshold after a refusal | `TestSeveralFloodingAccountsDelayTheOthersOnlyAtFirst` |
| The gate's limit for one account | `TestFloodingAccountLimitsNoOtherAccount` |
| The gate's request without credit | `TestGateFollowsResultsAndOpensAfterTheOverload`: it never opens |
| The gate prolonging itself | The same test. The real run that needed it, and the one that needed the gate, are in [One queue, at the leader](#one-queue-at-the-leader). |

Removed: the pool's own clock, the drop of abandoned writes, the postponing of late ones, the second kind of refusal message, the 10 s exclusion and the count of held writes.

### Recovery from an outage

A capacity of 1,780/s, 1,250/s offered, two voters paused for 5 s, without and with the leader among them, one run each. The backlog needs 14 s to drain and a call has 10 s, so nothing may starve.

| Version | Failed writes |
|---|---|
| The old limiters | 2,371 and 1,886 of 32,616 |
| `flow`, with the longer wait after a stall, at 1,330/s | 4,698 and 3,173 of 40,046; the old limiters 3,306 and 3,483 |
| The SDK sends its oldest queued write first | 2,230 and 1,768 of 30,087 |
| A backlog must also be a quarter of the queue | 0 and 0 of 30,087 |

I had expected the leader's wait to be the whole cause, and it changed nothing by itself. The backlog was in the SDK, whose queue served the newest call first. That suits reads, but the cluster
refuses excess writes itself. Then most failures said "2 of 12 are pending": after a stall every busy account had 8 KiB, so it got no capacity, and each request waited for its last write. The same
held back whole requests after short pauses, so the share applies whenever nothing has been refused.

Killing the two voters instead makes an outage of 7 to 9 s on these cores, and 8 to 15% of the writes still failed at 4,900/s.

Without a `write_cost`, at 4,900/s of about 7,000/s and with the leader paused, the first run had no failure, and I took that for the result. Four more failed 0.14%, 12%, 15% and 22% of the writes. Each write was
forwarded up to three times, and the extra signature checks and proofs lowered the capacity to about the load, so the backlog stayed until the longer wait had decayed and the leader refused it all.

| Version, with that decay at 50 ms a second in place of 200 ms | Failed writes of 126,836, alternating |
|---|---|
| Hedges after 1 s | 12,936 and 8,995 |
| Hedges after 3.5 s while calls queue (chosen) | 26 and 0 |

Two more runs of that version failed 0 writes, and 613 with the leader not paused, so the target of 0.1% is not met in every run on these shared cores.
I had tried and dropped that delay earlier, on runs with killed voters, where the length of the outage hid its effect. The slower decay was not measured alone against the faster one.

### The cost of intake

In a profile of a one-core leader at 8,000 writes/s, half of which it took from clients, signatures were 34% of the CPU time, `SubmitWrites` 2.3% and the queue 1.4%. So nothing else in this path was worth optimizing.

## An overload with the data on disk

**Problem.** One replica on disk, offered 20,000 writes/s, timed out 10 to 13% of the calls instead of refusing them, acknowledged up to a quarter of the executed writes too late, and had a read p99 of
seconds. Another took 799 MiB with `memory` at 256 MiB. I had expected the leader's queue to be too long. It was none of the five causes:

| Cause | How it showed | Change |
|---|---|---|
| The SDK had its own queue. It sends 200 requests a second and allows 256 at an endpoint, so above 1.3 s of latency the excess waited in the client, oldest first, until its timeout. The leader saw less than the 1.5 s at which it refuses. | By reading. `TestClientAtItsLimitOfRequestsSendsLargerOnes` fails without the change. | While a request waits, the next one grows for up to 200 ms. |
| The window took a wait for cache space for a delay of the links. That wait follows a commit, so it separates a payload's certificate from that of the next empty block, whose whole queueing time then counted. | Four 8-core voters at 2.8 GB and 1,400 MiB held a root age of 2.3 s, with 20 to 30 blocks committed and not executed. The model with such a wait reaches 5.4 s. | A measurement also needs two empty blocks that kept their distance: 1.6 s in the model. The first block of an empty window no longer grows with the horizon. |
| One second of lag cut the active reads to two, although the replica was the quorum and the window was already slowing the writes. | By reading, and a read p99 of 2.5 s in that run | Only lag behind the newest certificate counts, or over 1.5 s behind the log. |
| Blocks followed the rate alone. Those of 3,000 writes replaced more pages than a cache of 130 MB holds. | 281 MB of slabs | A block takes at most 1/4,096 of `memory`. |
| A lagging replica forwards a request and ends it at once, so it ignored the leader's refusals and had no gate. | In an overload of four voters, the one that was 5 s behind forwarded 58,000 writes/s, and the others 20,000 to 34,000. | A refusal starts the gate after its request has ended too. With `write_cost` and one late replica, goodput was the same before and after, 1,802 and 1,838/s, and the first run was not repeated. |

One replica with `memory` at 256 MiB, at scale 0.0005 on tmpfs, shared 3 vCPUs of a busy 32-vCPU AMD EPYC KVM guest with a generator that offered 20,000 writes/s and 200 feeds/s:

| Build | Acknowledged/s | Write p50, s | Read p99, ms | Root age p99, s | Peak memory, MiB |
|---|---|---|---|---|---|
| 941d7b3 | 3,427, 2,989 | 2.5, 2.4 | 461, 324 | 3.2, 3.3 | 461, 506 |
| 1af8f75, with the first, third and fourth change | 7,137 | 0.9 | 62 | 1.2 | 255 |
| 75d69a5, with the second, a changed store and the change stream, on a busier machine | 3,874, 4,148 | 1.0, 0.9 | 89, 152 | 1.0, 1.4 | 242, 245 |

### A pure delay of 350 to 900 ms is still not learned in an overload

With `execution_delay` at 600 ms, an overload got 4,557 of about 8,000 writes/s, and the model with two stages gets 3,049. An empty block behind a payload always waits for that payload's own execution, so
it measures nothing, and the delay decays to the assumed 250 ms. A longer delay trips the stop for an overdue certificate, which makes room for a measurement. Below the capacity there is no loss.

| Tried in the model | Writes/s of 8,000 | Cost |
|---|---|---|
| Decay only after a distance of 150 ms | 3,449 | None, and too little gain |
| An assumed delay of 300 ms, with blocks of a fifth or a sixth | 3,981, 5,010 | A long pipeline takes 1.35 s, and blocks with a fixed cost are refused |

Not built: trusting a measurement for some seconds, and then draining the window to repeat it. One false measurement would then hold the horizon at 2.5 s for that time, and on real disks those are the common case.

### Four voters at 70% of their capacity

Four 2-core voters executed about 14,000 writes/s, and three generators offered 10,000 for 35 s, at 29fb5e1. Pausing two voters for 5 s failed 130 of 350,178 writes, and 75 of 349,466 with the leader among them.
Killing them for 5 s failed 69% of that run's writes, and killing all four 62%, because a replica served only 15 to 21 s after its start. It replayed 110 to 140 blocks, which are 8 s of work on a warm cache, at 4,000 to 6,000 writes/s,
and the preload beside that took 16 s in place of 2 to 4. A replica now finishes the preload before a long replay. At 26de298, whose capacity was about 20,000 writes/s, that gave 15 to 16 s, and 30 s for one of six. No flow control can hide an outage that outlasts the calls' timeout.
