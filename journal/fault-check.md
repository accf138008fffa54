# The history check

## The problem

Each part of the system had tests by its own author, against the faults that the author expected. The promises are about
what a client sees, so the check had to know nothing else: it records calls, and judges them afterwards.

All runs here are on a 32-vCPU AMD EPYC KVM guest that other jobs kept at a load of 25 to 90, unless a row says otherwise.

## Design choices

**Receipts order the history, so no search is needed.** A linearizability checker must guess the order of writes and the fate
of each timed-out one. Here a receipt gives the height and position, and a failed call can be looked up until its outcome is
proven. The model is then exact, and every answer is compared. The load generator's alternative, marking pages as uncertain
after an unknown outcome, would have exempted the hot topics after the first partition. An outcome that stays unknown is a
violation instead.

**Receipts come from the system under test**, so they are checked too: against each other, against the heights seen before the
write began, against every later answer, and against a scan of all documents at the start and the end. The scan is the only
rule that sees a lost write that nobody read, or a write that nobody made.

**A root's timestamp comes from the system as well.** Freshness is therefore also measured by the time since any client saw a
greater height.

**Clients that know one replica** do most of the finding. The ordinary SDK leaves a stale replica within 100 ms and a lying one for 30 s,
so it hardly meets the fault. Each lie therefore also gets new clients until it has altered 8 responses, and a lie that alters nothing
fails the run. An edited proof counts as altered only if it differs from the re-encoded honest one.

**One-way partitions block by the side that dialed.** Blocking one direction of every TCP connection stops the TLS handshake, and
soon is a two-way partition. Replicas send only on connections that they dial, so blocking those is the harder case.

## Does it find anything?

42 synthetic histories cover each rule and the nearest valid history. That does not show that the faults reach the checks, so
eight bugs were compiled into the real system with `go build -overlay`, one at a time. All were found.

| Bug | Faults | Violations |
|---|---|---|
| The proof's root is not compared | 9 lies | 130 answers, 4 durability, 4 receipts, 5 one history |
| A pruned node reads as absent | 3 lies | 32 answers |
| One signature fewer than a quorum suffices | 2 lies | 271 answers, 5 durability, 4 receipts, 26 one history |
| Blocks' signatures are not checked | `lie-unsigned-write` | 29 answers, 1 durability |
| The root's age is not checked | `lie-old-root` | 61 freshness |
| The session's height is not checked | `partition-minority` | 52 session heights |
| Writes supersede nothing | `kill`, `pause` | 1 write order |
| The election timeout is 3.2 s | `kill` | 1 failover |

The write order is the weakest: one violation in two faults. Promise 5 has only synthetic violations, because no small change
lets a minority produce a receipt.

## What it found

No run of the unaltered system lost a write, accepted a wrong answer, or lowered a session's height.

1. **A full disk crashed the replica**, in each of the first two runs. Pebble treats a failed write of its manifest as fatal, in a
   background goroutine. The existing test, which fills the disk with a file, had passed.
   The check shrinks the file system to its usage. Storage now waits for space, and 6 of 6 passed.
2. **Overload left 33%, 47%, 72% and 93% of the capacity**, or 62-67% for each CPU second. The refusals were bounded by the number
   of connections, which the existing benchmark kept at 4,000 and an open loop does not. See [overload-control.md](overload-control.md).
3. **The fix for that starved consensus.** Reads were now held for seconds, and 15,000 held connections took 450 MB of a 512 MiB
   setting. The collector took 29% of the core, goodput was 59-84%, and one overloaded leader lost an election. The connection
   limit now follows the memory setting.
4. **The smallest memory setting, 64 MiB, did not work** with a million documents: 49 of 56 MB were live, the collector took 45% of
   the CPU, and 86% of the calls failed at a machine load of 65 (0.04% at a load of 25, with kills only). The minimum is now 128 MiB.
5. **Two slow leaders in a row stopped certificates for 4.3 s**, once in 510 faults, with no stall of the machine. The first was replaced
   after 1.8 s by the other `slow` replica, which was heard often enough to stay, but collected no certificate for 2.5 s. A replica that has
   just been paused now campaigns 500 ms later. A scripted test shows the delay. 36 `slow` faults passed both before and after the
   change, so they say nothing about it, and a slow replica can still win.
6. **Damage that only a compaction reads was never repaired.** Pebble logged it and retried without end. The small-cache run on an idle
   8-vCPU guest pointed there: it slowed down for good after one replica's table was damaged, and a later gap of 8.7 s ended exactly when
   another replica returned, so the first was not keeping up. That replica's log was not kept, so this cause is inferred. The check's own
   verification of a stopped replica also competed for the cores at the onset. A checkpoint now reports such damage, which starts a state sync.
7. **Five answers were 55 to 80 ms too old**, all for the client whose clock is an hour slow, 300 ms after `pause-all`. Two causes fit, and the
   record does not separate them. A leader that is paused between reading its clock and filling its block can include a nonce that is newer than
   the timestamp, which sets the client's estimate back. And a call takes its pool's locks after the verifier has checked the age, in the burst
   that follows a pause. A block is now stamped after its nonces have arrived, and the SDK checks the age again last.

A wrong guess: at 128 MiB, the collector still ran about twice a second, so I reserved 64 MiB before sizing the cache. Side by
side, that cut the collections from 58 to 23 in 37 s, but the extra misses raised a replica's CPU time from 18.5 to 19.5 s. It was
not kept.

## Timing needs spare capacity

| Run on the loaded machine | Failed calls | Longest certificate gap | Longest time to a read |
|---|---|---|---|
| 1 million documents, 128 MiB, 2 processors, 300 writes/s | 37% | 11.3 s | 22 s |
| The same with 1 processor and 1,500 writes/s | 90% | 9.2 s | 19 s |

Both ran before the changes for finding 6, and the first passed twice later, at a machine load of about 45. Every safety rule held in both. The leader paces blocks by the fastest quorum. A replica that restarts with a cold cache and no
spare CPU then stays behind although it serves, and when the next fault makes it part of the quorum, certificates wait for it.

## Mistakes of the check itself

- Looking up each failed write in its own goroutine took 20 GB when 10,000 writes/s exceeded the capacity. Lookups are now limited to 256.
- A run on another guest ended when a restarted replica could not bind its port for a minute. An outgoing connection had probably taken it;
  free ports are chosen below 32,768 on the assumption that the system takes its own from above.
- The overload first required three times the capacity to be sent. A replica that holds connections makes that impossible, so
  a request that finds all 15,000 in use now counts as failed. The goodput limit is unchanged.

## The repeat after those fixes

The four idle runs were repeated with the same seeds. The 5.08 s root did not recur, and the longest gap was 2.0 s. Before the fixes, 1,109
faults had given that root and one gap of 4.3 s, on a loaded machine.

- **A deleted manifest was not corruption.** One run deleted `MANIFEST-000122`. Pebble reports that as an ordinary missing file, so the
  replica retried the open for ever. The file that a seed damages depends on the store's contents, so the first run had missed it.
  For the same reason, that seed's pass after the fix proves nothing about it. 180 further `corrupt-state` faults, of which 6 deleted a
  manifest, do. The other three seeds and the run on separate machines were not repeated after this fix.
- **The small cache still fails**, now with 46% of the calls. So the compaction bug was not its cause. The median time from a proposal
  to a read was 3.1 s over the whole run, which suggests that four replicas with 128 MiB each cannot carry this load on 8 cores at all.
- **The port in use** was in those guests' ephemeral range, 16384 to 32767, where a local cluster also picks its ports.
- **The overload run had been loosened.** It accepted a sent rate below three times the capacity once all connections were in use. That
  check is restored, so the run fails until a replica refuses excess reads fast enough to free its connections. Its figures predate this.

## The check after the new pacer and page memory

Each run had an idle 8-vCPU AMD EPYC guest, at commit 5b5307e. Four runs of 156 faults, seeds 201 to 204, found no wrong answer, and neither did the
small cache, which now passes. So the manually freed pages and the direct reads showed no memory error. Three time limits failed.

### A leader with slow links

Seeds 201 and 204 failed 621 and 312 calls, 0.30% and 0.15%. Nearly all were writes, refused as `overloaded` at a hundredth of the capacity, after `slow-links`
had put 685 or 648 ms between the leader and its followers. Such a leader is never silent and commits within the stall timeout, so it stayed. A certificate
crosses its links four times and took 2.6 s. The pacer stopped for its overdue certificate, drained, probed and stopped again: 5.4 s without a payload. The
pool took that wait for an overload, and the SDK's retry budget ran out. Above 700 ms the stall timeout replaces the leader, and before the pool refused writes they
merely waited, which is why earlier seeds had passed.

A run of eight such faults of 6.5 s, all at the leader, with delays of 200 to 750 ms, failed 6,556 of 30,705 calls. With the fix, and delays of 120 to 690 ms, it failed 0 of 26,371.

| Option | Result |
|---|---|
| Teach the pacer to keep proposing | Not built. Its target latency ends at 2.5 s for the sake of freshness, and every write would still take over 3 s. |
| Retry refused writes without a budget | Not built. It hides the symptom, and multiplies a real overload. |
| The leader hands over when its commits are slow | Not built. Slow disks look the same, and the transfer itself needs a round trip on the slow links. |
| Followers do not count a late message as contact | Simulated failover of 1.0 s at 4 ms round trips, but up to 4.3 s at 80 ms: appends kept putting each candidate's log behind its voters'. |
| They also drop late appends, from 350 ms before the timeout | 1.6 s at 4 voters and 80 ms. But a delay of 500 ms on *all* links then stopped certificates for 4.2 s, up from 2.2 s. |
| They drop them from the timeout on, and a candidate ignores late pre-vote responses (**chosen**) | At most 1.9 s at 4 voters and 2.3 s at 30. A delay of 500 ms on all links gives 2.3 s. One of 600 ms gives 3.2 s, up from 2.7 s, which is the price. |

"Late" is a fall of the message's clock offset, so it needs no new field and no synchronized clocks. It sees only the direction from the leader.

### Slow relays

No earlier run had more than 8 replicas, so none used the relay tree. With 12, certificates stopped for 4.0 s while five had links of 1.1 s. The other seven, exactly a
quorum, elected a leader at once, but one of them was reached through a slow relay. A link that delivers late is up. In the simulation, with an early form of the fix above, with 12 seeds for each of 400, 700 and 1,100 ms:

| Slow replicas | Runs with a gap over 3 s |
|---|---|
| 1 of 4; 1 or 2 of 6 | 0 of 108 |
| 1 of 12, 30 or 60 | 0 of 108 |
| A sixth of 12, 30 or 60 | 1 of 108 |
| All but a bare majority of 12, 30 or 60 | 83 of 108, some for the whole 10 s |

The fix needed each link's round trip in the wire format, and is in `relay-tree.md`.

### An abrupt loss of write capacity

`write-overload` makes each write a hundred times more expensive at once, so that the clients offer 3.9 times the capacity. Four blocks at the start of two of six faults took 3.03 to 3.30 s
from their proposal to a read. In one, the pacer proposed for 0.94 s, until a block was overdue. In the other, the retries of the previous fault put 374 writes, 3.7 s of work, into the 0.55 s before any feedback.

| Attempt | Result |
|---|---|
| Stop after 260 ms without a certificate | The pool then goes out in larger blocks under the old window. `TestPacerShrinksItsWindowAfterOneBacklog` fails, with 2.5 s. |
| Limit the bytes in flight by the last certificate's rate, until the next | The same, with 2.8 s |
| Cut the window to that rate, and let each certificate at most double it | In the pacer's model, with certificates of 0.5 to 1.5 s and 90% load, the worst of 100 seeds carries 46% of the load, down from 83%. |
| The same, only while the base latency is under 100 ms | No loss in the model. A real run on two shared vCPUs still had two blocks over 3 s, one of 4.0 s. |

None is kept. The queue is whatever was proposed before the first feedback, divided by the new capacity, and a limit on that also limits the bursts of a healthy cluster.
The promise assumes capacity for the load. The test is unchanged, and can fail.

### The first refusal after an outage

A run with direct reads on two saturated vCPUs failed 429 of 28,613 calls, nearly all in the two seconds after a restart of all replicas. The backlog was refused as `overloaded`, the outage had
emptied the retry budget, and writes gave up with 9 s of their timeout left. The same had completed the failures under slow links. Retries of writes are now free for the first 3 s of an overload.
In simulated time, an overload of 2 s then fails 0 of 10,000 calls, down from 1,920, and one of 60 s still takes under 20% more requests than calls.

### A block of five seconds during a probe

`TestOverloadedClusterAcknowledgesWhatItExecutesAndRecovers` failed in three of five runs on two vCPUs. A trace of the pacer showed why. It had drained its backlog and sent an empty probe. One interval
later, just before the probe's certificate, it still had the window from before the slowdown, and proposed the whole pool: 177 KB, and 5.4 s without a certificate. The limit that the end of a probe sets now also applies during it.
In the pacer's model that costs at most 0.7% of the mean throughput.

The test then failed in 6 of 10 runs for a second reason: the first block after the drain took the oldest writes, whose requests ended before their certificate.

| Order in a full block | That test | `TestOneAccountCannotStarveTheOthers` |
|---|---|---|
| Oldest first | 6 of 10 fail | 0 of 10 fail |
| Writes older than 2 s last | 0 | 4 |
| Writes older than 1.5 s last in their round | 0 | 8 |
| Late writes last only if the block cannot take them all (**chosen**) | 0 | 0 |

### A leader that is heard just in time

With those fixes (f777d61), seeds 201 and 204 failed no call, and `write-overload` passed with 2.83 s. But seed 204 now had a gap of 3.28 s. `slow` paused the leader for 1.004 s at a time. It woke for 20 ms just as
the first voter campaigned, three times in a row, and committed a block each time without collecting its signatures. A replica that runs for under 250 ms between two pauses of over 500 ms now counts as unfit,
and so hands over. A single pause, or shorter ones, may be the load of a large cluster, where an election costs more.

One 8-vCPU guest cannot carry four replicas and a recorder at 20,000 writes/s: it applied 242,388 of 1.6 million writes, with every answer right. That run needs separate machines.

### The repeat after these fixes

At ff73aee, with the new seeds 301 to 304, all four runs pass; `docs/promises.md` at 1db3cf8 has the figures. Seed 204 was not repeated, so the evidence for the last fix is
`TestLeaderThatKeepsPausingIsReplaced`. Both runs on 12 replicas still fail under `slow-links`, with 3.1 s (seed 206) and 4.1 s (seed 306) from a write to a read. An earlier run with `--direct-reads`, at f777d61, had passed with 25 failed calls of 41,366, whose history was not kept.

### Changes to the tests

Commit f3d973a lets the overload generator dial without a limit. That is stricter: a request that waited for one of the 1,000 dial slots counted as sent, although the replica never saw it.
The required rate, goodput and latency are unchanged. The other changes since 6d33456 add rules and faults. The one exemption, failed writes, applies only to the new `write-overload`.
Commit 6d0908a lets the benchmark accept a receipt from a block that predates a partition. A write that is sent during the partition cannot be in such a block, so that is the rule of this check.

## The overload test measured the machine

`--kinds overload --faults 3 --processors 1 --seed 9306` failed once at 699259b, with a goodput of 76%. The test divided the goodput of 8 s by the capacity of the 3 s before.
Either the replica lost that much, or the machine's speed had changed between the two. The control keeps the closed loop running in the second phase, so its true ratio is 1.
Overloads and controls alternated in one run at 0fc2a67, on 8 pinned vCPUs, while the other 24 were busy:

| Second phase | Faults | Ratios | Geometric mean, with its 95% confidence interval |
|---|---|---|---|
| No overload | 16 | 85 to 151% | 103% (95 to 111) |
| Overload | 16 | 80 to 161% | 100% (91 to 110) |

The control's standard deviation is 14%. By a log-normal fit, a replica that loses nothing would fail one fault in 17, and one that loses 25% would pass one in three.
Within one closed loop, the rate of a second ranged from 5,300 to 11,100 feeds/s.

| Replacement | Why not |
|---|---|
| Divide by CPU time | It would excuse a replica that idles in an overload, and a slower vCPU is still charged the same seconds. |
| Alternate phases of a second | A queue timeout takes 4 s, and the overload would be shorter than before. |
| A control replica on the same vCPU at the same time | Not built. It measures a replica with half a core and a shared cache, which is another test. |
| The mean of four overloads alone | One collapse among four would pass, and so would a loss that outlasts the overload and lowers the later capacities. |
| **The mean and the lowest of four, also against a replica without overload** (chosen) | At a constant speed it fails whenever the former test does. A fault takes 62 s instead of 12. |

The new test, at 6a643e4 on the same vCPUs. The faulty builds spin for a share of the time while more than 200 reads are queued.

| Build | Faults | Mean goodput by mean capacity, as the test reports it | Verdicts |
|---|---|---|---|
| Unaltered, no overload | 4 | 99 to 102% | All pass |
| Unaltered | 8 | 87 to 96% | All pass |
| Spins for 15% | 3 | 73 to 76% | All fail |
| Spins for 20% | 3 | 65 to 68% | All fail |
| Spins for 25%, and never stops | 1 | 67%; 85% without the reference replica | Fails |

Against its own capacity alone, **the replica keeps 94%, with a 95% confidence interval of 91 to 97%**, and the standard deviation of a fault is 3%. So a small loss is real.
Drift on top of it can explain the 76%, but nothing proves that it did: no control fell below 85%. The new test is weaker in one way, as its review noted. Under drift, one overload is no longer
held to the capacity just before it, and 2 of these 32 would have failed that rule, with 71 and 76%. The rule of the lowest alone passed one faulty build's fault, with 81%.

The mean of the first 16 overloads shows where much of the loss is: goodput falls by 45% in the first 250 ms, when the connections open, and by 30% for 250 ms after 4 s, which is the timeout of the reads that were queued then.

## Faults for `busy` and for slow relays

Seven kinds are new: `lie-busy`, `lie-busy-write`, `lag-all`, `lag-quorum`, and `slow-links-inbound`, `-outbound` and `-flapping`. They change each seed's order of faults, so
seeds 206 and 306 need the former 58 kinds in `--kinds`. Three runs of 24 such faults at 6a643e4 passed, two of them narrowly, with 52 and 43 failed calls where 63 were allowed.

- **A leader whose links were slow only toward it stayed.** Its followers heard it promptly, and it kept committing. With delays of 0.6 to 1.3 s, the median write took up to 5.9 s,
  and certificates stopped for 2.7 s. All 95 failed calls were in such faults. The earlier `slow-links` delayed both directions, and so could not show it. Commit 1a532ad replaces that leader.
- **A required voter that executed 0.9 s late** raised the write p99 to 7.4 s at 300 writes/s, although its capacity was unchanged.

At 153e8b7, which has that fix and a change of the pacer, 24 `slow-links-inbound` and 12 `lag-quorum` faults failed 0 of 77,130 calls, with a longest gap of 2.0 s.

`faultcheck record` had a bug: a signal stopped the reads together with the writes, so that no read might reach the last write's height.

## The check at 5e0c62b

Before it, at 699259b, seeds 9301 to 9304 had passed 520 faults on 4 and 6 voters, and both overload runs had failed: `write-overload` with seed 9305 took 3.2 to 3.5 s from three blocks to a read, and
`overload` with seed 9306 as described above. At aec7ae3, seed 9405 passed 130 faults on 12 voters, with 0 of 248,497 calls failed and a longest gap of 1.5 s.

All 15 runs at 5e0c62b passed, and none was repeated. The figures end this section. Up to five local runs shared the guest and its disk, on disjoint vCPUs. The two runs on separate machines took about 6.3 core-hours.

| Run that had failed | Before | Now |
|---|---|---|
| Seed 206, whose `slow-links` delays five of 12 voters by 1,129 ms | 3.1 s to a read | 2.2 s in the whole run; a gap of 1.2 s in that fault |
| Seed 306, with five and 552 ms | 4.1 s, and 79 failed calls | 1.5 s and none; a gap of 1.3 s in that fault |
| `write-overload`, seed 9305 | 3.5 s | 1.3 s |
| `overload`, seed 9306 | 76% in one fault | 94 to 99%, by the new test. By the former rule, its 12 overloads are 82 to 105%. |

With 60 voters on separate machines, the replicas' logs show where the leader was in each fault:

| Fault | Longest gap |
|---|---|
| 29 voters behind links of 0.6 and 1.1 s, with the leader | 1.3 and 1.4 s |
| The same without the leader, which stayed although it needed every fast voter | 0.8 and 0.7 s |
| A partition of 29, with the leader, from 31 | 1.4 s |
| The leader's power loss | 1.2 s |

What is closest to a limit, or has none:

- **The 7 failed calls** are writes from the first second after `kill-all-old-disk` on 6 voters. `lag-all` began 1.9 s after the restart, and they were refused as `overloaded` until their timeout.
  The likely cause, which was not traced, is that the backlog and the step in latency together looked like an overload.
- **The longest gaps, 2.0 to 2.2 s, are in `partition-inbound` and `slow-links-inbound`.**
- **After all 60 voters lost power**, the first new height was seen 3.8 s after the last of them was started, and all served within 6.2 s. No promise limits that time.
- The old disk on separate machines belonged to the leader, and that replica logged no new Raft id. So that run did not exercise the rejoining after a detected rollback.

### Figures

At commit 5e0c62b, **903 faults on 4 to 60 voters kept all six promises**, and 7 of 1,674,098 calls failed while a quorum was connected. Each run was made once.

| Run | Voters | Faults | Answers | Applied writes | 1: longest time to a read | 3: oldest root | 5: writes to a minority | 6: failed calls | 6: longest gap |
|---|---|---|---|---|---|---|---|---|---|
| Seed 9501 | 4 | 195 | 118,204 | 213,796 | 1.8 s | 5.00 s | 9,520 | 0 of 265,590 | 1.9 s |
| Seed 9504, without cgo | 4 | 130 | 97,024 | 178,229 | 1.4 s | 5.00 s | 9,741 | 0 of 218,235 | 1.7 s |
| Seed 9502 | 6 | 195 | 139,782 | 239,562 | 1.9 s | 4.99 s | 11,686 | 7 of 282,650 | 2.0 s |
| Seed 9503 | 12 | 195 | 195,895 | 300,839 | 1.9 s | 5.00 s | 13,962 | 0 of 315,938 | 1.9 s |
| Seed 206 | 12 | 58 | 66,903 | 100,728 | 2.2 s | 4.95 s | 7,104 | 0 of 104,238 | 2.2 s |
| Seed 306 | 12 | 58 | 65,246 | 96,631 | 1.5 s | 5.00 s | 6,807 | 0 of 100,676 | 1.6 s |
| Seed 9505, slow links | 12 | 48 | 70,917 | 106,258 | 2.2 s | 4.91 s | 0 | 0 of 115,933 | 2.2 s |
| Separate machines | 6 | 17 | 90,911 | 121,191 | 1.1 s | 4.76 s | 6,177 | 0 of 169,607 | 1.3 s |
| Separate machines | 60 | 7 | 131,450 | 128,543 | 1.6 s | 5.00 s | 5,305 | 0 of 101,231 | 1.4 s |

- **Each seed** is `faultcheck run --faults F --replicas N --seed S` on 4 to 8 pinned vCPUs of a 32-vCPU AMD EPYC KVM guest, with other such runs on the rest.
  For seed 9505, `--kinds` names the four `slow-links` kinds. For seeds 206 and 306, it names all default kinds, in their order, except `lag-all`, `lag-quorum`, the two `lie-busy` kinds and the three variants of `slow-links`.
- **The separate machines** are AMD EPYC guests about 2 ms apart and a recorder, with `record --read-rate 200 --write-rate 400` and `check --margin 500ms`.
  Their power loss drops unsynced writes.
- **The 6 voters** have 2 vCPUs each. Their faults were power loss (each pair, and all twice), minority, one-way and even partitions, each pair's disks capped at 20
  operations a second and all at 400, an old and an empty disk, a paused leader, and 2% packet loss.
- **The 60 voters** have one vCPU each. A random 29 had links of 0.6 and of 1.1 s each way to the others, for 12 s, each with and without the leader among them. The other faults were a
  partition of the leader and 28 others from exactly a quorum, the leader's power loss, and that of all.

These runs stress capacity, each with four voters on 8 pinned vCPUs of the same guest, at the same commit. All pass.

| Run | Arguments of `faultcheck run` | Result |
|---|---|---|
| Small cache | `--kinds empty-disk,kill,corrupt-state,kill-all,lag --faults 10 --scale 0.2 --memory 128MiB --seed 5` | 0 of 34,406 calls fail. The longest time to a read is 0.1 s, and the longest gap 1.1 s. |
| Record cache and direct reads | The same with `--direct-reads` | 0 of 34,478; 0.6 s; 1.2 s |
| State sync under writes | `--kinds empty-disk --faults 3 --scale 0.1 --memory 2GiB --write-rate 5000 --seed 7` | 0 of 111,526; 1.1 s; 1.1 s. Recovery takes up to 3.8 s. |
| Read overload | `--kinds overload --faults 3 --processors 1 --seed 9306` | Mean goodput is 94, 99 and 99% of 8,400 to 10,200 feeds/s, with no election. About 1% of the excess gets a typed refusal. The rest gets no response, because the kernel refuses connections beyond `max_connections`. |
| Write overload | `--kinds write-overload`, with `--faults 3 --seed 9305` and `--faults 12 --seed 9507` | No read fails. The longest time to a read is 1.3 and 1.6 s. |

**Limits of these results:**

- **One fix followed them**, to the recovery from a lost disk (1c9e710). With it, 40 disk and crash faults each on 4 and 6 voters (seeds 9601 and 9602) passed, with 0 of 117,277 calls failing.
  The runs above, and those on separate machines, were not repeated.
- **The load is light**: about 350 to 900 writes/s in the first table. A partition that leaves exactly a quorum of a large cluster under its full load is in [fleet.md](fleet.md).
- **Writes beyond the capacity are refused**, and a steeper loss of capacity than that of `write-overload` can exceed promise 1's 3 s. So can
  slow links at the largest minority, in [rare simulated schedules](../docs/replication.md#simulation). [replication.md](../docs/replication.md#limits) has both limits.
- **State sync at 20,000 writes/s was not repeated** at this commit. Before commit 1db3cf8, four 8-vCPU guests kept the promises under `record --scale 0.1 --write-rate 20000 --duration 80s`,
  while two followers in turn lost power and their disks. They answered 3.7 and 4.7 s after their start.

## Membership changes, false block times and heavy clients

Seven bugs had been found by other means while the check passed, because it never changed the voters, never let a leader lie about block time, and had only
well-behaved clients. Each new fault had to fail on cc41a0b before it counted. Those runs had 4 voters on 4 shared vCPUs, 512 MiB each, and 100 writes/s (20 in the two removals that halt).

| Fault | On cc41a0b |
|---|---|
| `lie-time-frozen`, `-slow`, `-lagging` | 803, 699 and 116 stale answers, up to 10.8 s old |
| `lie-time-future-committed` | Every replica stopped for good. This had only been found by reading. |
| `lie-time-future` | Passes: followers already dropped an uncommitted block from the future |
| `lie-old-root-one-endpoint` | 8 of 8 clients accepted a stale root |
| `member-remove-kill-after-success`, `-erasure` | The survivors stayed `catching-up` |
| `member-remove-kill-leader`, `-kill-all`, `-isolated`, `-long-outage` | Pass |
| `heavy-array-write` | No certificate for 50 s, 5,255 MiB resident |
| `heavy-displacing-writes` | No certificate for 3.6 s, 1,042 MiB |
| `heavy-queries`, `heavy-slow-downloads`, `heavy-stalled-uploads` | 50%, 84% and 15% of the other clients' calls failed; 1,288 MiB in the first |

`member-remove-long-outage` was meant to keep a client asking the removed replica for epochs. Four forms of it passed on cc41a0b, with reads of up to 7 s. [regression-tests.md](regression-tests.md#the-client-that-stays-in-its-epoch) says why.

### Faults that first passed on the broken build

- **The crash after a removal** passed 9 times. Killing only the survivors left the removed voter to supply the transition. With it killed too, the survivors had stored the transition within the
  command's poll interval. Delaying the removed voter's links only cost it the leadership. A delay of 500 ms before the survivors' checkpoint, in the fault injection build, failed 2 of 2.
- **The old root for one endpoint** passed because the lie itself was weak: a cancelled request reset the replayed height, so the root was newer than the slow clock. `lie-old-root` had the same flaw.
- **The 33 MB query** returned 16 MB, because a proof holds equal parts once and all texts were equal. The fault now fails unless the response has 32 MB.
- **Stalled uploads** only block bodies above 8 KiB, which single writes never reach. Bursts of 128 writes now run beside each heavy client.

### A replica is an endpoint

Clients learn no new endpoint, and every other fault addresses replicas by index. So each membership fault is a whole replacement, after which the new voter restarts on the old one's client address. Any fault can follow
any number of replacements, and then also tests the chain of epochs. An outage inside a replacement is a fault of its own in the history; otherwise the whole replacement would be exempt from promise 6.

### What the new faults found in the fixes

1. **A late leader set right clocks back.** Voters accept a block that is 2 s late, and a client with a bound of 1 s took an offset above half its bound for its own error. It then accepted roots of 2.3 s.
   A nonce no longer moves a clock that is within 2.5 s. A wrong clock can still end 2 s slow, so the check allows that, for wrong clocks and during that lie only.
2. **The pacer matched certificates to proposals by its own clock**, so that leader also stalled writes: 41 of 10,775 calls failed.
3. **One delete stopped certificates for 4.2 s.** No deletion may be refused, and 16 referrers of 66 KB with 256 array entries each are 271 MB. With the segment store it takes 2.0 s, and a put is refused if one deletion could exceed 1 GiB.
   A deletion near that limit was not run, and would take about four times as long.
4. **The cleaner read from disk while it held the commit lock.** With 128 MiB, certificates once stopped for 3.9 s at 150 writes/s, and 45 blocks then followed in 0.3 s, which starved CPUs do not do. In a run at 1,200 writes/s, three goroutine dumps of stalled replicas
   all showed the cleaner in a serial page load under that lock. After the fix, 21 faults with 148 MB of cleaning had no execution stall of 1.2 s.

### Runs that failed for lack of capacity

| Run | Result | Evidence |
|---|---|---|
| 12 voters on 2 vCPUs, 200 writes/s in all | 48% of the calls failed | The violations began 24 s before the first fault. CI's run therefore has 32 writes/s and blocks of 200 ms. |
| 12 voters on 2 vCPUs, membership faults, seed 15 | 24 of 9,411 calls failed; 4.4 s to a read | Five replicas started at once, and the recorder itself stalled for 0.5 s. The same seed on 4 vCPUs, 12 commits later: none failed, 1.3 s, no stall. |
| About 85% of the write capacity, outages in direct succession | 27% failed | Outages took half of the time, so the load exceeded the capacity. `--interval` now lets the backlog drain. |
| 128 MiB, 600 writes/s, one vCPU a replica, seed 14 | 2,200 of 126,845 failed; 3.1 s to a read | After one `kill-all`, the replay of 150 to 260 blocks from a cold cache took 5.8 s, and the next fault killed the leader during the backlog. This is a limit of the product, and in the docs. |

### Changes to the check

A new member first shared the slow links of the voter that it was to replace, and could not complete a state sync over a round trip of 2 s. No promise covers that, and the fault could not end before it had. It now has links of its own.
CI's run became six, with the former kinds, seed and limits. Each must reach 99.9% by itself.

### Near the capacity, and with power loss

With `--write-cost`, 60% of the capacity passed 10 faults on 2 vCPUs. At 77% (seed 36), 3,055 of 62,296 calls failed there, most after a `kill-all`: the replay took 5.4 s, the next 4 s committed half of the capacity, and the next fault met the backlog.
The recorder stalled 30 times. The same seed on 8 idle vCPUs failed none of 54,273, with 2.8 s to the first certificate. So the CPU decided it, and the margin is a few seconds of replay.

On four separate machines, a probe of the capacity offered 20,000 writes/s for 16 s, of which about 6,500 applied. Replicas with 256 MiB then had 562 to 799 MiB resident. `write-overload` offers only a few hundred writes a second, and does not show that.
At 4,400 writes/s through power losses, the peaks were 351 to 494 MiB. `record` cannot see a replica's memory, so neither figure is a verdict of the check.

### The last check found a deadlock

At 9d81592, the third fault of the small-cache run left a restarted replica executing nothing, for good. Plain kills reproduced it within four faults, in 2 of 2 runs, and both goroutine dumps showed the commit stage waiting for cache space.
Commit 7fc5469 had made the arrival of a certificate expire old snapshots. The first certificate after a replay expired the one that the next block had already pinned, and only that block's commit would have released it. Another caller had a guard for exactly this.
No run with 512 MiB showed it, because it needs a cache over its limit. 029099f has the fix.

| Run | Commit | vCPUs | Result |
|---|---|---|---|
| Small cache, seed 37 | 9d81592 | 5 | The deadlock |
| The same, 24 faults | With a first form of the fix | 6, beside a second such run | 1,131 of 189,605 calls failed, first after a `kill-all` in which the recorder's disk stalled for 1.9 s |
| `kill` and `terminate` with a small cache, seed 41 | 9d81592; with that fix | 6 | The deadlock in the first fault; 24 faults without a failed call |
| Small cache, seed 37 | 029099f | 12 | None of 170,477 failed |
| Near the capacity, seed 36 | 9d81592 | 3 | 214 of 118,904 failed, first after a `kill-all` in which the recorder stalled for 1.3 s |
| The same | 029099f | 8 | None of 110,907 failed |
| Heavy clients, seed 32 | 9d81592 | 4 | `heavy-array-delete` stopped certificates for 4.2 s, with no stall of the recorder. Two earlier runs had 2.0 and 2.2 s. It stays in the default run, and is a known limit. |

Of the rows that the docs then had, the small cache and the run near the capacity are from 029099f, the 12 voters with heavy clients from d706703, and the separate machines from 5e1c4ae. The rest are from 9d81592.

## The change stream, schema changes and account deletion

The follower of the stream and eight watches run in every check, because they cost little and should meet every fault. A schema change and a deletion are kinds of fault, so that `a/b` puts any other fault in the middle of one.
The schema's variant gives the same feeds from other trees, so the existing comparison with the model covers it. The deleted account is one that no recorded feed shows: the model would otherwise need the height of each of its deletes from the stream, which is itself under test.

All of them passed at once, so one build with three seeded bugs checked the check: a deletion that skips a collection, an index that is public before its scan, and a stream that drops some unlikes. Each broke its own rule.
On separate machines with the data on disk, they then found [a halt](job-pacing.md).

One false alarm: a check that was built two minutes before its replica refused 6,620 honest proofs. A commit in between had changed what the unreleased flag `compact` omits.

### The check at 1e8f7a7

The table below has its figures. The 110 default kinds passed on 4 and on 12 voters, and so did the directories, the backup and the programs of cc41a0b: a stopped cluster and one killed during a backfill exported the same bytes as before.

- **Power loss at 4,000 writes/s failed promise 6**, with and without maintenance. The same load had failed none of 911,786 calls at 5e1c4ae, on other machines, with longer pauses between the faults and without a follower of the stream. Here no call failed through three power losses. From the fourth, at second 85,
  they failed in nearly every period of 5 s, also 30 s after the last restart. Replicas served again 2 to 4 s after a start, and certificates never paused for over 1.2 s. So the capacity was about the load. Whether a commit lowered it, or the growing state and its cleaning did, was not determined.
- **The halt of the rehearsal is gone.** With the same load and maintenance, the longest time without a certificate fell from 70 s to 1.2 s, and the peak memory from 2.1 GB to 422 MiB.
- **The read overload gave no verdict on its 8 vCPUs.** One core now answered 21,208 feeds/s, and the generator could send only 60,005, not three times that. A second run, on 17 vCPUs of a slower guest, passed.

The runs in this table are of commit 1e8f7a7, before the release bbfbd88. None lost a write, or accepted a wrong or stale answer. **Two break promise 6**, in bold. Each was made once, on AMD EPYC KVM guests of its own, whose speed differs by up to a factor of 2.
The exception is the read overload, which had pinned vCPUs of a shared guest and tmpfs: on a guest with 8, its generator could not send three times the capacity, and the run failed for that.

| Run | Voters | vCPUs | Faults | Answers | Applied writes | Longest time to a read | Failed calls | Longest time without a certificate |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Every default kind and overlap | 4 | 5 | 110 | 131,236 | 193,801 | 2.3 s | 2 of 239,731 | 2.4 s |
| Every default kind and overlap | 12 | 8 | 110 | 222,774 | 230,722 | 2.8 s | 0 of 219,516 | 2.4 s |
| About 70% of the write capacity | 4 | 8 | 18 | 38,349 | 119,703 | 1.9 s | 0 of 116,201 | 2.0 s |
| Small cache: 1.6 million disk reads, 481 MB cleaned | 4 | 8 | 24 | 29,005 | 169,470 | 1.1 s | 0 of 168,235 | 1.1 s |
| Write overload | 4 | 5 | 3 | 18,748 | 5,031 | 1.1 s | 1 of 14,016 | 0.6 s |
| Read overload: 93 to 120% of the capacity is served | 4 | 17 | 3 | 47,673 | 70,164 | 0.1 s | 0 of 97,936 | 0.2 s |
| Power loss, 1,000 writes/s with `--maintenance` | 4 | 4 each | 6 | 32,078 | 233,838 | 1.5 s | 1 of 236,086 | 1.5 s |
| Power loss, 4,000 writes/s | 4 | 8 each | 6 | 34,581 | 755,920 | 1.6 s | **119,637 of 843,932** | 1.2 s |
| Power loss, 4,000 writes/s with `--maintenance` | 4 | 8 each | 6 | 37,355 | 893,505 | 2.2 s | **112,995 of 973,522** | 1.2 s |

The arguments of `faultcheck run --scale 0.005`, in the order of the rows:

```sh
--seed 41 --read-rate 60 --write-rate 200 --kinds KINDS
--seed 45 --replicas 12 --read-rate 50 --write-rate 150 --kinds KINDS
--seed 36 --read-rate 20 --write-rate 270 --write-cost 2ms --interval 13s --faults 18 \
  --kinds pause-all,partition-even,kill,kill-all,partition-minority,lag-quorum,slow,partition-minority/empty-disk,kill/lag-all
--seed 37 --scale 0.05 --memory 128MiB --read-rate 30 --write-rate 600 --interval 3s --faults 24 \
  --kinds corrupt-state,corrupt-checkpoint,empty-disk,old-disk,kill,kill-all,pause,pause-all,slow,full-disk,partition-minority/empty-disk,member-replace-kill-leader
--seed 33 --kinds write-overload --faults 3
--seed 9306 --scale 0.01 --kinds overload --faults 3 --processors 1
```

Each of the first two rows adds up four runs with consecutive seeds, whose `KINDS` are `'c*,e*,f*,i*,k*,lag*,mixed,old-disk,p*,r*,slow*,t*'`, `'lie-*,member-*'`, `'account-*,schema-*,*/*,*/*/*'` and `'heavy-*'`.

The power loss runs are [on separate machines](../docs/faultcheck.md#on-separate-machines): four replicas and a recorder, about 3 ms apart, with a million documents and `memory` at 256 MiB, under `record --scale 0.2 --read-rate 50 --duration 200s`.
Each replica lost power in turn, and then all did twice, which dropped the unsynced writes of every file. After its last start, no replica had over 422 MiB resident.

### The default run with the node store

| Commit | Machine | Result |
|---|---|---|
| 1b4dc9c, with the page store | Shared | Passed 110 kinds. None of 349,536 calls failed; 2.5 s to a read, 1.9 s without a certificate |
| 26be9a0 | Shared with other clusters | **Failed**, by delays of up to 4.2 s in 4 of 121 steps. One was [a fault of the relay](bugs/partial-partition-after-replacements.md) |
| b239fef8, with that fix | Idle | Passed at the first attempt; the end of the next section has its figures |

### The check after the fixes of 39b53940

[The docs](../docs/promises.md#results) have the figures. The runs are of f4c344f1 and 661fe594, whose product code is the same, on 6 to 18 pinned vCPUs beside other tests. Their arguments are those of the first six rows [above](#the-check-at-1e8f7a7),
except that the first run has none, and the second has no `--kinds`.

**The run with 12 voters failed, and was not repeated.** In the fault `damage`, 4 KiB of a segment of replica 0 were inverted. That fault also sets `purge_interval` to 2 s, and a purge read the damaged record 20 ms after the replica had reported it.
It logged `purge failed`, and the check allows no error in that fault. The segment was replaced without a peer, and no client noticed. A failed purge starts again after a minute, but the fault had ended by then, so this run does not show the retry.
Either the purge should wait for the repair, or the check should expect that error. Neither was changed.

| Earlier runs | Commit | Result |
|---|---|---|
| Default | 035942e2 | Passed, with 0 of 375,106 calls failing |
| 12 voters, with the same seed | 1473ec96 | Passed, with 0 of 209,170 |
| 70% of the capacity, on 3 vCPUs | b6c787a2 | Passed, with 0 of 115,679 |
| Write overload, on 3 vCPUs | b6c787a2 | Passed, with 1 of 14,196 |

The 65 scripts that reproduce the bugs of 39b53940 also ran on that code: 63 exit 0 unchanged. Two stop in their set-up, and their adapted copies exit 0 on it and 1 on 39b53940.
One expected an account's deletion in the request of the entry before it, and the other read a table of the manual by its column.

For 39b53940 itself, the default run had 198,577 answers and 309,538 applied writes, with 0 of 391,828 calls failing, and 1.9 s both to a read and without a certificate.
