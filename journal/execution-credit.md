# The leader limits execution time, which the voters report

**Problem.** The window limited uncertified bytes to a rate times a horizon, and inferred both from the latency of certificates. It could not tell a slow link from slow execution
([window-limits.md](window-limits.md)), so each new scenario had added a rule: probes of the delay, recurring stalls, saturation, an estimate in the heartbeats. Block sizes and jobs had a controller each.
Seven tests of known issues came from that. The last commit with the old rule is 8db455e, in `flow/window.go`, `flow/stalls.go`, `replica/block_size.go` and `replica/job_pacer.go`.

**Decision.** The [allowances](metering.md) of the uncertified blocks, at the cost that the quorum reports, take at most 700 ms plus one block interval. [flow-control.md](../docs/flow-control.md) has the rule, and [flow-review.md](flow-review.md) a review with more seeds. [flow-regressions.md](flow-regressions.md) fixes what became worse.

## Options, in the model

An earlier prototype passed 17 of the model's 51 scenarios with a fixed credit of four blocks, 38 with reports alone, and 46 if it also knew each write's exact cost. Each row below changes one thing, with 100 seeds.
The voters' speed changes without notice in all of them, which is the harder case.

| Variant | Passes | Fails, beside the four slowdowns with a backlog |
|---|--:|---|
| First attempt: each block has half the weight of the next in the average | 45 | A long pipeline (14,735 of 15,000 writes/s), and waits for memory (7,184 of 7,200) |
| That, without the time of the running block | 40 | Six more slowdowns, with up to 6.4 s. The four take up to 37 s, not 11 |
| That, without the cost of the last block alone | 45 | A slowdown just after a high load (3.1 s), and the long pipeline |
| That, with five blocks in the window | 45 | The long pipeline, and a fixed cost of 120 ms |
| With six | 46 | The fixed cost: its blocks shrink until 1,893 of 5,000 writes/s remain |
| A window of 600 ms plus an interval | 45 | The long pipeline, and certificates of 0.5 to 1.5 s |
| Of 900 ms | 43 | Four overloads exceed their latency |
| **A weight of 0.75 (chosen)** | **47** | None |

- **Reporting the running block matters most.** The prototype's reports came with the certificate, which is too late: the slow block is the one that has none yet.
- **The rule needs no measured delay.** The prototype added one to the window. I expected to need it for 1,000 voters, but one block interval is enough. The cost is throughput in an overload once links add over 600 ms.
- **Time between the ends of blocks, not the slowest stage.** Stages share cores and the disk, so none of their times is the limit. The gap between two ends is, whenever blocks queue.
- **The fixed cost of a block is a constant,** 256 units. I first meant to use the shared allowance of 4,096. By calculation, a block of one write of 25 ms would then have passed for 40 fast ones.
  A fit of fixed and variable time is undetermined while all blocks have one size. A least block of 4,096 units keeps a high fixed cost from shrinking blocks to one write.

## What became worse

Four scenarios make the voters 350 to 600 times slower while a second of the load is queued. The old rule passed them with 1.3 to 2.9 s, since it never used more capacity than it had just seen. The new one takes 4.5 to 11.2 s.
With the same change as a rise of the writes' work, which was the real trigger of that known issue, it takes 0.8 s. To pass, at most 175 writes may be uncertified at a load of 350 a second. A load that starts on 1,000 voters needs thousands before
the first certificate, and only a rule with both a measured delay and a slow start serves both, which is the old one. By calculation, a limit of twice the last block would still take about 5 s, and would refuse that load. I did not build it.
So these four moved to `TestKnownIssueVotersThatSlowDownWithABacklogDelayACertificate`, and `TestWritesThatBecomeExpensiveKeepTheLimits` has them with their limits. A cold cache that is 10 times slower has the same effect on a large burst.

"Elections accumulate no backlog of expensive writes" executes 18 writes/s, not 31, because a window no longer outlasts an election. In exchange it keeps the 3 s.

## Links need a window of their own

Reports say nothing about bandwidth, and the old rule had covered it by accident of measuring everything together. So consensus limits the uncommitted bytes.

I then assumed that the simulation's failing seeds were only reshuffled. A search showed otherwise: in gradual partitions of 150 loaded voters, the old leader kept proposing, and its successor took 1.0 to 1.4 s to its first certificate, not 0.45 to 0.75.

| Variant | Seeds over 3 s | Mean time to a read |
|---|--:|--:|
| The old rule | 1 of 40 | 2.41 s, in the first 15 |
| The new rule alone | 18 of 40 | |
| No writes until the term's first certificate | 6 of 15 | 2.95 s |
| Half the uplink's window | 4 of 15 | 2.78 s |
| A window of 200 ms plus an interval | 6 of 15 | 2.81 s |
| No writes after 3 block intervals without any certificate | 11 of 18 | 3.01 s |
| After 2 | 6 of 18 | 2.78 s |
| **No writes while one has waited 3 intervals (chosen)** | 2 of 16 | 2.47 s |
| That, and half the uplink's window | 2 of 16 | 2.35 s |

The stop applies above 144 replicas only, where a failover is expensive. In a small cluster it would bring back the refusals during stalls.

The empty block in each interval of a closed window looked like a part of the probes, and is not: a voter whose clock is ahead signs no block with nonces, so only empty ones get certificates.
The simulation now runs the real window, with 50 ms for each payload. With 100 ms its slow disks committed too few payloads, with 70 ms one seed of a partition of 36 voters took 3.4 s, and with no window the tests with a wrong clock failed, because each of its payloads holds a nonce.

## Slower voters

A smaller window does not help a slower voter, because the fastest quorum reopens it. So the leader limits its rate, and only while a voter really lags: a limit from the costs alone would drift with their error.
A voter that is 1.6 times slower keeps serving in `TestSlowerVoterKeepsServingReadsInAWriteOverload`, and fails reads after 10 s without the limit.

The bound is a factor of 2. The known issue's voter is 4 times slower, so serving it would let one bad machine refuse three quarters of the writes, also at loads that the others carry. Clients can read elsewhere, but cannot write elsewhere.
The restart on a slow core stays for the same reason: that voter takes 95 ms for a write. The other rows under "Cold caches and no spare capacity" are loads above what the quorum executes, a replay, or models of reads, which no admission of writes changes.

## Real processes

Four voters shared 3 vCPUs, and the generator had a fourth, of a 32-vCPU guest whose load average was 18 to 110. Other processes ran on those vCPUs, so the capacity moved between 1,000 and 3,000 writes/s within minutes, and **small differences mean nothing**.
The data is `large-app.json` at scale 0.001, with `memory` at 256 MiB. "Old" is 9098fa3. The runs alternated, and overloads used `--max-attempts 1`.

| Run | Old | New |
|---|---|---|
| 6,000 writes/s offered for 16 s, and for 30 s: acknowledged | 1,345; 2,092 | 1,894; 2,305 |
| One replica in memory on one vCPU, `social.json` at 0.01, 40,000 offered: acknowledged | 13,462; 12,679; 17,225 | 14,474; 24,270; 21,173 |
| 9,000 offered for 60 s, at the lowest other load | | 2,813 acknowledged, of a capacity of about 3,000. No read failed at its first attempt. Writes were normal 0.4 s after the end. **7 of 356 refusals took over 1.5 s,** up to 1.7 s |
| 7,500 offered for 60 s, while the voters got 1.7 to 2.3 vCPUs | | 1,752 acknowledged. No read failed at its first attempt, and the oldest root was 1.4 s. Writes were normal 0.2 s after the end |
| Refusals of a probe in that run | | Median 0.29 s; **11 of 348 took over 1.5 s,** up to 2.1 s |
| Its writes for each CPU second, against 1,010 just below the capacity | | 770 to 900, so **76 to 89%, not 90** |

The slow refusals are those after the queue's first wait of 1.5 s, which starts anew whenever a second passes without a refusal. A shorter wait would refuse the loads that start on 1,000 voters. The rest of the CPU probably goes to
the requests that are refused, and to the half again as many signatures that the gate admits; I did not profile it. Two more runs of 60 s, while the voters got only 0.9 to 2.8 of their vCPUs, had 85 and 1,106 failed reads. The generator was starved in the second, and I did not find the cause in the first.

**The leader and one more voter were killed for 5 s.** The first certificate followed their start within 0.5 to 1.8 s under either rule, since this state opens quickly. What failed calls was the order of the backlog: the retries
arrive at random, so the oldest calls waited behind newer ones.

| Failed writes of 36,133 at 1,650 writes/s, in alternating runs | | Slowest acknowledged write |
|---|---|---|
| Old: in order of arrival | 315; 569 | 10 s |
| Deadlines, and old calls first, but behind the earlier writes of their accounts | 279; 0 | 9.2 to 10 s |
| **That, and they take those writes with them (chosen)** | 0; 0; 0 | 7.6 to 8.9 s |

I had expected the second row to suffice. But a request ends with its last write, and most have one of a busy account. At 2,100 writes/s, 70% of the capacity, the chosen order failed 0, 65 and 0 of 67,252.
Earlier runs at 1,450 writes/s, under more contention: 1,927 of 57,833 with the new window and no deadlines, 0 of 43,334 with the old rule, and 36 of 57,833, 0 and 4,280 of 43,334 with the second row. In the last, the capacity had fallen below the load before the kill.
I did not measure the dropping of expired writes by itself.

**A wrong result on the way.** The first runs executed a third fewer writes than the old rule. A merge had dropped the line that gives the leader its schema, so every first allowance was 18 units and most writes were deferred. `writes_deferred_total` shows that.

## Every scenario

The worst of 100 seeds: writes a second, the seconds from a proposal to its certificate, the seconds in the queue, and the refused writes. "Declared" means that the allowances show the slowdown. The stop of large clusters came later, and raises one wait, of the load that starts on 1,000 voters, to 1.5 s.

| Scenario | Old: rate | latency | wait | refused | New: rate | latency | wait | refused | Latency if declared |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| slowdown by 3.5 at 350 writes per second | 194 | 1.4 | 1.5 | 3,348 | 194 | 1.3 | 1.5 | 3,294 | 0.8 |
| slowdown by 3.5 at 3000 writes per second | 1,660 | 1.5 | 1.5 | 28,564 | 1,666 | 1.4 | 1.5 | 28,870 | 0.8 |
| slowdown by 3.5 at 10000 writes per second | 5,530 | 1.7 | 1.5 | 96,028 | 5,549 | 1.3 | 1.5 | 96,238 | 0.8 |
| slowdown by 3.5 during a burst | 193 | 1.7 | 1.5 | 3,761 | 193 | 6.4 | 1.5 | 3,771 | 0.8 |
| slowdown by 3.5 after slow links have recovered | 869 | 1.7 | 1.5 | 24,032 | 871 | 1.3 | 1.5 | 23,891 | 0.8 |
| slowdown by 3.5 just after an overload | 100 | 1.3 | 1.5 | 3,838 | 99 | 4.5 | 1.5 | 3,882 | 0.8 |
| slowdown by 6 at 350 writes per second | 168 | 2.3 | 1.5 | 3,876 | 167 | 2.4 | 1.5 | 3,932 | 0.8 |
| slowdown by 6 at 3000 writes per second | 1,438 | 2.4 | 1.5 | 34,118 | 1,442 | 2.5 | 1.5 | 34,006 | 0.8 |
| slowdown by 6 at 10000 writes per second | 4,793 | 2.9 | 1.5 | 113,914 | 4,788 | 2.5 | 1.5 | 114,269 | 0.8 |
| slowdown by 6 during a burst | 166 | 2.9 | 1.5 | 4,195 | 166 | 11.2 | 1.5 | 4,388 | 0.8 |
| slowdown by 6 after slow links have recovered | 503 | 2.8 | 1.5 | 28,689 | 498 | 2.4 | 1.5 | 28,762 | 0.8 |
| slowdown by 6 just after an overload | 53 | 2.3 | 1.5 | 4,601 | 56 | 6.7 | 1.5 | 4,641 | 0.8 |
| slowdown by 3 just after a load of 1400 | 546 | 2.4 | 1.5 | 851 | 545 | 1.1 | 1.5 | 901 | 0.8 |
| slowdown by 3 just after a load of 10000 | 3,760 | 2.4 | 1.5 | 851 | 3,759 | 1.1 | 1.5 | 901 | 0.8 |
| overload by writes of 25 ms each | 39 | 2.0 | 1.5 | 3,537 | 38 | 1.0 | 1.5 | 3,574 | 0.8 |
| from 1s after a slowdown by 3 | 549 | 1.0 | 1.5 | 55,232 | 554 | 0.8 | 1.5 | 55,095 | 0.8 |
| new leader of an overloaded cluster | 105 | 1.3 | 1.5 | 3,160 | 104 | 0.8 | 1.5 | 3,178 | 0.8 |
| overload at a capacity of 1100 | 1,093 | 0.7 | 1.5 | 205,607 | 1,090 | 0.8 | 1.5 | 206,313 |  |
| overload at a capacity of 11000 | 10,931 | 0.7 | 1.5 | 2,053,534 | 10,993 | 0.8 | 1.5 | 2,059,947 |  |
| overload at a capacity of 75000 | 75,234 | 0.7 | 1.5 | 14,151,205 | 74,738 | 0.8 | 1.5 | 14,038,203 |  |
| overload after slow links have recovered | 4,969 | 0.8 | 1.5 | 56,731 | 4,993 | 0.8 | 1.5 | 55,921 |  |
| overload of a long pipeline | 15,360 | 1.2 | 1.5 | 217,829 | 15,121 | 1.2 | 1.5 | 215,164 |  |
| overload with a wait for memory after each block | 7,448 | 1.6 | 1.5 | 258,881 | 7,483 | 1.5 | 1.5 | 260,575 |  |
| overload with pauses | 4,461 | 1.2 | 1.5 | 459,189 | 4,497 | 1.3 | 1.5 | 449,283 |  |
| short overload with pauses | 4,245 | 1.2 | 1.5 | 118,705 | 4,363 | 1.3 | 1.5 | 117,565 |  |
| checkpoints | 24,747 | 0.7 | 0.6 | 0 | 24,619 | 0.7 | 0.6 | 0 |  |
| stalls of 1s | 18,874 | 1.1 | 1.1 | 0 | 18,416 | 1.1 | 1.1 | 0 |  |
| a disk whose speed varies | 18,918 | 0.6 | 0.3 | 0 | 18,967 | 0.8 | 0.4 | 0 |  |
| a long pipeline on a disk whose speed varies | 18,971 | 0.6 | 0.3 | 0 | 18,963 | 0.6 | 0.4 | 0 |  |
| blocks with a high fixed cost | 4,717 | 1.1 | 0.8 | 0 | 4,674 | 0.9 | 0.7 | 0 |  |
| a load that starts | 28,424 | 0.5 | 0.6 | 0 | 28,362 | 0.3 | 0.1 | 0 |  |
| a load that starts on a large cluster | 18,866 | 0.5 | 0.9 | 0 | 19,266 | 0.3 | 0.2 | 0 |  |
| execution that becomes late | 336 | 0.9 | 0.9 | 0 | 335 | 0.9 | 0.1 | 0 |  |
| links that become slow | 4,753 | 0.9 | 0.9 | 0 | 4,739 | 0.8 | 0.1 | 0 |  |
| 1,000 voters | 4,722 | 1.6 | 0.9 | 0 | 4,757 | 1.6 | 0.7 | 0 |  |
| certificates of 0.5s to 1.5s | 5,438 | 2.1 | 1.5 | 1,526 | 5,299 | 2.2 | 1.5 | 3,167 |  |
| certificates that become 2s late | 3,709 | 2.2 | 1.5 | 23,587 | 4,739 | 2.0 | 0.1 | 0 |  |
| a load that starts on 1,000 voters | 4,084 | 2.0 | 1.5 | 16,813 | 4,729 | 2.0 | 1.3 | 0 |  |
| new leader with late execution | 353 | 0.9 | 1.3 | 0 | 355 | 0.9 | 0.2 | 0 |  |
| elections with a delay of 4ms | 144 | 1.6 | 1.6 | 0 | 144 | 1.6 | 1.6 | 0 |  |
| overload with elections of 40ms and a delay of 4ms | 198 | 0.7 | 1.5 | 9,481 | 199 | 0.9 | 1.5 | 9,340 |  |
| overload with elections of 1.5s and a delay of 4ms | 143 | 2.1 | 3.0 | 11,244 | 147 | 2.0 | 3.0 | 11,031 |  |
| elections with a delay of 450ms | 145 | 2.0 | 1.6 | 0 | 144 | 2.0 | 1.6 | 0 |  |
| overload with elections of 40ms and a delay of 450ms | 174 | 1.9 | 1.5 | 10,045 | 199 | 0.9 | 1.5 | 9,351 |  |
| overload with elections of 1.5s and a delay of 450ms | 121 | 2.6 | 3.0 | 11,699 | 113 | 2.5 | 3.0 | 12,002 |  |
| elections with a delay of 650ms | 145 | 2.2 | 1.6 | 0 | 144 | 2.2 | 1.6 | 0 |  |
| overload with elections of 40ms and a delay of 650ms | 158 | 2.8 | 1.5 | 10,417 | 182 | 1.0 | 1.5 | 9,891 |  |
| overload with elections of 1.5s and a delay of 650ms | 77 | 2.8 | 3.0 | 13,107 | 97 | 2.7 | 3.0 | 12,534 |  |
| link stalls of 750ms that are 300ms apart | 560 | 1.0 | 2.1 | 0 | 557 | 1.0 | 0.8 | 0 |  |
| link stalls of 850ms that are 700ms apart | 559 | 1.3 | 2.3 | 0 | 562 | 1.3 | 0.9 | 0 |  |
| link stalls of 850ms that are 100ms apart | 528 | 1.8 | 2.3 | 1,232 | 569 | 1.8 | 0.9 | 0 |  |
| disks on which every commit stalls | 1,864 | 1.6 | 1.9 | 1,700 | 1,889 | 1.6 | 0.5 | 0 |  |
| elections accumulate no backlog of expensive writes | 31 | 4.1 | 3.0 | 6,807 | 18 | 2.4 | 3.0 | 7,870 |  |
| slowdown by 2.5 after link stalls in an overload | 90 | 1.7 | 2.3 | 8,530 | 101 | 2.0 | 2.3 | 8,403 |  |
| overload with pauses of a needed voter | 47 | 1.0 | 2.6 | 10,530 | 51 | 0.9 | 2.6 | 10,373 |  |
| short terms below the capacity | 96 | 2.0 | 3.0 | 1,630 | 145 | 2.0 | 1.7 | 0 |  |
| link stalls with short gaps near the capacity | 1,581 | 3.4 | 2.3 | 48,240 | 2,829 | 2.1 | 2.3 | 20,621 |  |

## The rules of the window

**The allowances of the uncertified blocks, at the cost that the quorum reports, take at most 700 ms plus one block interval.** The newest cost applies to all of them.

| Term | Rule |
|---|---|
| Block | Up to a quarter of the window, above a least size, and within a share of the leader's `memory`. Under a backlog, the next follows as soon as it has room. While voters are missing, the size follows the cost of the median live voter, up to half of the window, so that the waits of single voters do not shrink it. |
| Cost | A voter's time for a unit of allowance. A block's time runs from its start, or from the end of the previous one if that is later, to its end. So it is the time of whatever limits the voter. The cost is the highest of the recent average, the last block's, and the running block's so far. |
| Cost floor | Later writes could use the allowances that the last ones left unused. So the cost has a floor, from the time for the work that recent blocks really had. It rises slowly, so that waits for a core do not shrink the blocks. |
| Quorum's cost | That of the slowest voter in the fastest quorum. While voters are missing, that voter's recent average counts, down to 71% of its cost and to the median voter's, because the highest of many costs is mostly a wait for a core. |
| Slow start | Reports show a slower quorum only afterwards. So the uncertified allowances are also at most twice their recent peak, and that limit keeps doubling while it is reached. |
| New leader | Proposes no write until it has read the first block of its term from the log, or has its certificate. It then knows the uncertified blocks of earlier terms. |
| Uplink | Execution says nothing about bandwidth. So consensus also limits the uncommitted bytes, to about those that it committed in the last second. |
| Above 144 replicas | No write is proposed while the certificate of an earlier one is overdue. The leader may be about to be cut off, and its successor would have to send those blocks again. |
