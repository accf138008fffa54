# The event loop

## Problem

A feed cost a replica about 250 µs under writes, against a roofline of 33, and a prototype had taken 41 µs off by answering on event loops. With a goroutine for
each connection, most requests wake a thread, and in a virtual machine that costs about as much as sending the feed. The backlog of an overload also formed in the
runtime's poller, in front of the peers' messages, which needed a probe and a dispatcher to repair.

A loop must not wait. Reads wait for slow clients, the disk, a newer root and memory, and the prototype had none of those, nor TLS or timeouts.

## Method

A 32-vCPU AMD EPYC KVM guest whose other vCPUs were busy, at a load of 18 to 32. One replica for each variant ran at the same time on the same 2 vCPUs, with
`large-app.json` at scale 0.001 and no writes. A generator on a third replayed 20,000 recorded feed requests, 48 KB on average, with Poisson arrivals, to each
in turn for 0.5 or 1 s. A figure is the median over 4 to 8 turns of the CPU time of all the replica's threads for each request, less its idle time. The same variant
differed by 40% between series, so only figures in one column can be compared. The variants are in commit `ecabff5`.

## Options

| µs for each request | Empty query, 5,000/s | Feeds, 2,500/s | Again | Feeds, 6,000/s | Feeds, 7,000/s |
|---|--:|--:|--:|--:|--:|
| fasthttp's server, with raw system calls (before) | 61 | 181 | 195 | 173 | 151 |
| A goroutine for each connection, one `writev` through package `net` | 85 | 205 | 247 | 193 | 169 |
| gnet 2.9.7, a loop for each processor | 48 | | 198 | 180 | |
| gnet, one loop | 55 | | 190 | 152 | |
| nbio 1.6.8, with its HTTP server inline | 60 | | 209 | 167 | |
| **Own loop, asleep in the runtime's poller** (chosen) | 46 | 139 | 195 | 156 | 135 |
| The same behind a one-shot registration, so that a busy loop wakes no thread | 48 | 148 | | | 145 |
| Own loop, asleep in `epoll_wait` | 54 | 164 | 207 | 157 | 133 |
| The chosen loop with at least 1 ms between wake-ups | | 167 | | | 149 |

- **The loop gains about 15 µs**, or 10% of a feed, and not the prototype's 41. These replicas had two processors, where the Go scheduler has few threads to wake.
  More were not measured.
- **gnet is as fast, and was not usable.** It has no TLS. Each connection belongs to one loop, whose callback must return, so a read that meets the disk would
  have to be abandoned and repeated elsewhere. One gnet loop had a p99 of 47 ms at 6,000 feeds/s, and two cost 18% more than one. nbio had a p99 of 195 ms there.
- **One system call alone is a loss**, because that variant went back through package `net`, which wakes the runtime's monitor thread: 2.6 context switches for
  each feed, against 0.7. It remains as the code for other systems.
- **Wrong guesses.** I expected a blocking `epoll_wait` to win, since it skips the scheduler. It keeps the monitor thread polling instead. I also expected a pause
  between polls to pay through larger batches. Its timer costs a wake-up too.

## Design

**The goroutine stays with the request, and the loop moves.** Before any wait, the request starts a new goroutine that continues the loop. The prover calls the same
hook before a disk read, and the socket before it waits for a client, so `crypto/tls` and fasthttp's header parser run unchanged, and the handlers are straight-line
code. A prover that returns an error instead would repeat its work for nearly every feed when the data is on disk.

**One queue for all workers**, which start only while it is long. That keeps the work on few cores, and a worker that the kernel has descheduled delays no connection
of its own. The queue replaced the probe, the dispatcher and six of the twelve constants of admission. `BenchmarkOverload` keeps 88 to 97% of the capacity at 1,000
connections and 88 to 115% at 4,000, in three runs; it kept 94% and 91% in one run before.

**The probe had a second job that I missed.** It also made reads wait for the runtime's network poll, and shrank their batches while execution lagged. The first loop only called
`runtime.Gosched` after 16 reads. `BenchmarkOverload` has no writes and did not show the loss; the fault check's read overload did, with four one-processor replicas and the generator on 3 vCPUs:

| | Root age p99, s | Write p99, s | Mean goodput |
|---|--:|--:|---|
| The released version | 1.0 | 1.4 | 92%, 92% |
| `runtime.Gosched`, two runs | 2.6, 2.2 | 4.8, 3.5 | 86% and 73%, which failed the check; 110% |
| Wait for the runtime's poll | 1.8 | 8.2, and 20 calls failed | 85% |
| **That, after every 2 reads from 250 ms of lag** (chosen), two runs | 0.8, 1.8 | 1.1, 2.2 | 102%; 87%, which failed the check with 69% in its worst phase |

The generator takes half of those vCPUs, and the capacity drifted by up to 80% within a run, so these few runs do not show that the loss is fully repaired.
The shorter batch was not measured without the wait for the poll.

A bug of the first version: a read's age in the queue counted from its first byte, so a body that took over 500 ms to arrive was always refused.

## With everything

The released version and this one, which also has the new store and the [join prover](read-path.md#the-join-prover), in three pairs of processes:

| | Released, µs | Now, µs | Read p99, ms |
|---|---|---|---|
| 2,500 feeds/s | 239, 224, 206 | 188, 198, 178 | 0.9-1.5 and 1.4-1.9 |
| 6,000 feeds/s | 207, 181, 187 | 159, 160, 148 | 9.9-12.2 and 2.4-2.5 |
| TLS, 2,500 feeds/s | 245, 266, 254 | 209, 230, 219 | 1.3-1.6 and 1.4-1.8 |
| TLS, 4,000 feeds/s | 243, 253, 243 | 209, 206, 197 | 2.2-4.1 and 2.6-4.5 |

At 2,500 plain feeds/s, p99.9 rose from 1.5-3.4 ms to 7.7-9.4 ms. An execution trace shows the only worker running for 8 to 10 ms without a wait, about once a second,
while nothing else polls. That is the price of few workers. I suspect the first touch of a huge page, and did not confirm it.

With 3,000 writes/s beside 2,500 feeds/s, in a replica's first 10 s, the whole process gained nothing: 299, 340 and 365 µs for a feed and its 1.2 writes, against 290, 346
and 323. A tenth of each feed then went into expanding packed groups of likes. Read p99.9 was 8 to 13 ms against 17 to 23.

## The tail under writes

While every processor is busy, the runtime polls the network only every 10 ms. The commit already left a quarter of them free, and the check of signatures did not.
Two vCPUs, 5,000 writes/s and 1,500 feeds/s, three alternating runs:

| | Read p99, ms | Read p99.9, ms |
|---|---|---|
| Signatures on all processors | 14.3, 12.4, 9.7 | 19.5, 25.7, 17.2 |
| **On three quarters** (chosen) | 8.5, 10.6, 9.0 | 14.9, 16.3, 13.2 |
| On all, with `GOMAXPROCS` one above the cores | 5.9, 5.6, 7.2 | 20.7, 9.1, 13.0 |
| The same, three above | 17.2, 11.9, 5.3 | 32.3, 35.5, 7.6 |

A spare processor has the best p99. It needs a second notion of the processor count in every parallel stage, and turns off the runtime's tracking of a container's limit.

## Writes

With the SDK's batches of about 40 writes, HTTP and the receipt take under 1 µs a write, and the lookup of its account 2. A write in its own request is another matter:
of its 200 µs, a quarter is the signature, a sixth the scheduler, an eighth the send, an eighth the goroutine and its stack, and 3% the receipt's proof.
Reusing goroutines gave 207, 176 and 171 µs against 200, 179 and 188, and 3% for feeds from disk, which is within the noise. It was dropped.

Such a write costs a context switch more than with fasthttp's server, 2.0 against 1.3, because the loop wakes a thread for its goroutine. In six pairs of runs at 2,000 writes/s,
the median was 205 µs against the released version's 187. Starting those goroutines together every 4 ms removed the switch, but gave 177, 194 and 218 µs against 183, 213
and 213, for 3 ms more latency and another constant. It was dropped too.

## The pauses of 8 to 10 ms

They were the first touch of a huge page. In a profile of 7,000 feeds/s, 7 µs of each feed were page faults below the expansion of groups, which takes its memory from the cache's slabs. The slabs
are now prefaulted in the background, up to 16 MiB ahead. At 3,500 feeds/s in a replica's first 10 s, in two alternating pairs, p99 went from 12.6 and 12.3 ms to 4.8 and 9.4, and p99.9 from 23 and 21 ms to 8 and 16.

A timer that starts a second worker behind a stalled one would also cover a thread that the kernel has descheduled. It was not built, because it costs a wake-up for each turn of the loop.
