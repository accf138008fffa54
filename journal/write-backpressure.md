# Backpressure on writes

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

## What is still weak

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
