# The CPU of a feed on the node store

## Problem

The targets were 7,500 feeds per server CPU second at 18,000 feeds/s and 20,000 writes/s, about twice the figure of 57db603, and 250 µs a feed in the Go SDK, about half. **Both are missed.**
[At the target's rates](#at-the-targets-rates), the server is 0.95 to 1.08 times as efficient as 57db603. Verification is 4 to 11% faster than in 57db603, and the client as a whole is not.

## Method

One replica on 5 vCPUs and its generator on 8, of a 32-vCPU Intel guest (Ice Lake) whose other vCPUs were busy. Those 13 cannot carry the target's rates, so the runs have 40% of both. The data is
`large-app.json` at scale 0.002, on tmpfs. Equal runs differ by up to 25%. Profiles are one run each, of `perf` with kernel stacks.

    proofjoin bench --cluster FILE --key FILE --workload FILE --scale 0.002 --read-rate 7200 --write-rate 8000 --warm-up 3s --duration 7s

| Three alternating pairs | 57db603 | 28b8279c |
|---|---|---|
| Feeds per server CPU second | 3,265, 2,681, 3,179 | 3,432, 2,910, 3,142 |
| Verification, median, µs | 268, 301, 268 | 244, 272, 256 |
| Generator CPU for a feed and its 1.1 writes, µs | 618, 704, 590 | 617, 709, 660 |
| Read p99, ms | 8, 35, 32 | 6, 5,276, 11 |

The worst run fell to 5,800 feeds/s for a few seconds and then caught up, with no failed call. Both processes were slow in that pair, and I did not trace it. No answer of 900 differed from the model.

## At the target's rates

The replicas and the generator share an otherwise idle AMD EPYC guest of 32 vCPUs. Each run has a new cluster of one replica and then one of four, of which the first serves the reads. The commits alternate.

    proofjoin bench --replicas N --read-replicas 1 --workload workloads/large-app.json --scale 0.005 --memory 16GiB \
        --read-rate 18000 --write-rate 20000 --warm-up 10s --duration 10s --samples 200

| Runs 1; 2; 3 | 57db603, one replica | f14d0d81, one replica | 57db603, four | f14d0d81, four |
|---|---|---|---|---|
| Feeds per server CPU second | 3,703; 3,865; 3,581 | 3,856; 3,679; 3,611 | 3,842; 3,527; 3,646 | 3,730; 3,802; 3,720 |
| Writes/s | 19,688; 19,916; 19,952 | 19,728; 19,905; 19,929 | 19,697; 19,976; 19,865 | 19,901; 19,920; 19,934 |
| Cores of the reading replica | 4.85; 4.65; 5.02 | 4.66; 4.89; 4.98 | 4.68; 5.10; 4.93 | 4.82; 4.73; 4.83 |
| Cores of a follower without reads, mean of two | | | 2.29; 2.26; 2.15 | 1.96; 1.95; 1.99 |
| Cores of the leader | | | 2.23; 2.37; 2.23 | 2.07; 2.06; 2.09 |
| Cores of the generator | 10.0; 9.8; 10.5 | 9.7; 10.3; 10.4 | 10.0; 10.2; 10.2 | 10.0; 9.9; 10.0 |
| Read p99, ms | 81; 18; 22 | 20; 49; 79 | 178; 50; 27 | 41; 47; 45 |
| Write p99, ms | 232; 173; 190 | 198; 209; 207 | 432; 287; 238 | 247; 234; 245 |
| Verification, median, µs | 230; 225; 239 | 205; 216; 218 | 228; 233; 233 | 210; 213; 215 |

Every run served 17,962 to 17,979 feeds/s, no call failed, and no answer of 2,400 differed from the model. The vCPUs waited 4, 46 and 11 s for the host's in the runs of 57db603, and 6, 17 and 4 s in those of f14d0d81,
which may explain the spread of the read p99.

**Feeds per server CPU second did not change**, and are half the target: the medians have ratios of 0.99 with one replica and 1.02 with four, inside the range of 57db603. A follower's write fell from 108 to 116 µs to 98 to 100,
against a target of 40. The reading replica's further cores are 155 to 159 µs a feed, against 133 to 158.

## Where the server's time goes

In µs a feed, before the two changes below. The last three workloads have scale 0.6.

| | 57db603 | Node store | With TLS | `uniform-topics` | `old-pages` | `small-pages` |
|---|--:|--:|--:|--:|--:|--:|
| Event loop, in all | 160 | 173 | 191 | 199 | 200 | 87 |
| The proof | 111 | 122 | 120 | 147 | 144 | 51 |
| of which the scan | | 26 | | 34 | 33 | 13 |
| the lookups of tiers | | 7 | | 11 | 12 | 2 |
| the other lookups | | 27 | | 32 | 31 | 9 |
| the encoder | | 38 | | 46 | 48 | 14 |
| The send | 30 | 33 | 51 | 33 | 38 | 20 |
| Feeds per server CPU second | 3,143 | 3,273 | 3,149 | 3,015 | 3,087 | 4,934 |

The rest of the process, nearly all for writes, took 142 µs a feed, and 167 in 57db603.

**The roofline.** The target allows 133 µs for a feed and its 1.1 writes, and on this CPU the writes alone take more. For the feed itself:

| | µs | Basis |
|---|--:|---|
| The send of 43 KB | 33 | Measured. The kernel zeroes new pages for 9 of them, and loopback runs the receiver's TCP for 12 |
| About 500 cache misses of descents, overlapped | 35 | The measured stalls. A prefetch that misses the TLB blocks too |
| Visiting and encoding 580 nodes | 65 | The best time of a whole proof in a loop |
| HTTP and the scheduler | 15 | Measured |

So the old limit of 33 µs is the send alone here. What remains is flat: no function has 6% of the loop. A feed would get much cheaper only with fewer nodes or bytes in its proof.

## Changes

| Change | Own gain | |
|---|---|---|
| Prefetch a proof's nodes again after a wait for the disk | 11 to 12 µs of the encoder's 123 to 129 | Kept |
| One descent of the directory for each name, in place of a comparison of all names at each node | 1.6 to 0.6 µs in a loop | Kept |
| Run the replica on one core, so that its worker cannot migrate | None: 201, 224 and 187 µs at 2,500 feeds/s, against 181, 218 and 205 on eight | Dropped |

I had guessed that a feed costs more at a low rate because the worker wakes on another core. It costs as much on one, so an idle core loses its caches or its clock either way.

**From disk**, at scale 0.003 with 768 MiB, 2,500 feeds/s and 8,000 writes/s, a feed took 517 µs: 169 to load leaves, 98 to encode, 48 to send. The encoder missed the cache on nodes that the descents
had already fetched, because the goroutine had slept since. The variants below took turns request by request in one replica with 640 MiB, where 86% of the proofs waited for the disk. Each cell is the encoder's µs in three intervals.

| Prefetch before encoding | After a wait | Without one |
|---|---|---|
| None | 125, 129, 123 | 83, 82, 78 |
| The visited nodes and their siblings | 115, 120, 120 | 81, 83, 79 |
| Those and the opened fragments | 116, 119, 115 | 85, 84, 81 |
| Those and all fragments of the scan | 114, 118, 113 | 85, 81, 83 |
| **Those, but each fragment of the scan just ahead of its turn** | 113, 117, 112 | 81, 81, 83 |
| Only the last | 121, 127, 122 | 81, 81, 79 |

## The Go SDK

In µs a feed, with `net/http` and HTTP/1.1 at 7,000 feeds/s: hashing 90, decoding 83, the query 66, HTTP 108, the scheduler 63, and 90 for the call, the proof cache and the generator.
[Batches](verifier-speed.md#batches) have the hashing. Each attempt's own goroutine costs about 27 µs more than the exchange of 57db603 did, and is what lets a hedge overtake it.

With TLS, in three alternating pairs at 3,500 feeds/s without writes:

| | HTTP/1.1, the generator's transport | HTTP/2, the SDK's default |
|---|---|---|
| Server, µs a feed | 189, 195, 213 | 232, 235, 263 |
| Generator, µs a feed | 607, 653, 683 | 810, 815, 898 |

**One HTTP/2 connection carries about 5,300 feeds/s.** Two runs at an offered 7,000 got 5,225 and 5,374, where HTTP/1.1 held the rate. `net/http` makes a system call for each header, body and window
update under one mutex, which I take to be the limit. A client that needs more from one endpoint opens several `Client`s.

## Untried

- Prefetching the page of the next queued read during the current one's scan. It would hide at most 12 µs, and only under load.
- A cache of tiers, for at most 7 to 12 µs. A stale entry would change the proof.
- Sending a shared proof from its slot without a copy, for about 5 µs a hit.
