# Overload control

## The problem

A replica at three times its capacity must keep 80% of it, and reads must not starve consensus or execution. Go has no
goroutine priorities, and a feed is pure CPU work, so the usual semaphore around the handler does nothing: on one core a
handler runs to completion and never finds the semaphore taken. The backlog forms in the network poller's ready list,
where the peers' connections wait too.

Refusing is not free either. With a feed's cost f and a refusal's cost r, refusing the whole excess of 3C leaves a
goodput of C(f - 3r)/(f - r). That is 80% only if r <= f/11. A refusal is a read and a write system call on a cold
connection, and measured about f/5.

All figures are from a 32-vCPU AMD EPYC KVM guest that other jobs kept at a load of 20 to 70, so single runs differ by
ten points. Unless a row says otherwise it is one run of `go test ./tests/operations -run NONE -bench Overload`: one of four
replicas has `GOMAXPROCS=1`, and 1,000 or 4,000 connections try to send three times its capacity of about 5,000 feeds/s.
Goodput is answers per CPU second, relative to 16 connections in the same run, which is the steadiest measure here.

## Options

| Variant | Goodput, 1,000 / 4,000 connections | Mean latency of answers | Highest root age |
|---|---|---|---|
| No admission control | 100% / 85% | 162 / 758 ms | 0.47 / 0.68 s |
| Queue, refuse after 30 ms | 70% / **9%** | 78 / 88 ms | 0.37 / 0.38 s |
| Queue, refuse after 500 ms, fixed batches of 32 | 89% / 56% | 32 / 78 ms | 0.32 / 0.35 s |
| The same with batches sized to a 40 ms round | 90% / 76% | 81 / 91 ms | 0.34 / 0.37 s |
| The same, timeout growing to allow 2,000 refusals/s (2 runs) | 88-93% / 79-86% | 89 / 159-181 ms | 0.39 / 0.38 s |
| The same, 1,000 refusals/s, at most 8 s (4 runs; **chosen**) | 84-99% / 79-86% | 88-99 / 167-187 ms | 0.41 / 0.42 s |

An idle cluster's root age peaks at about 0.3 s, its interval between empty blocks.

- **No control** has the best goodput, because it refuses nothing. But its latency and its root age grow with the number of
  connections, which the replica does not choose, and each hop of consensus waits behind all of them.
- **Failing fast**, the textbook answer, is the worst: 15,000 refusals a second used the whole core. The formula predicts it.
- **The queue** is entered only when a probe, one byte through a pipe and the network poller, takes over 20 ms. A batch is
  released after each probe, so reads run when everything else has had its turn. Newest first keeps the latency of the
  answered reads low. A queued read holds its connection, which is the only backpressure that HTTP/1.1 offers.
- **Fixed batches** were a wrong guess. One round lasts 10 to 20 ms whenever compaction or the intake of new requests is
  runnable, so 32 reads a round capped the goodput. A profile showed reads at 45% of a saturated core.
- **A fixed timeout** limits refusals to connections/timeout, which does not bind at 15,000 connections: an independent
  open-loop check measured 62-67% there. So the timeout now follows the length of the queue.
- **Held connections cost memory**, about 30 KB each. The same check then found a 512 MiB replica at its memory limit with
  15,000 of them: garbage collection took 29% of the core and caused an election. The connection limit now follows the memory
  setting, and beyond it the replica stops accepting. fasthttp's own limit accepts, answers 503 and closes.

## The probe is not enough

On machines with three usable cores and most pages on disk, the root age reached 3 s although the probe stayed short.
Execution is a chain of short waits for the disk, each followed by a wait for a core, and other processes compete for those
cores where the Go scheduler cannot see it. So the backlog of committed blocks is a second signal.

One replica under `taskset` on three cores, 1.5 GiB, scale 0.001, 4,000 writes/s, 6,000 feeds/s offered, one run each:

| | Root age p99 | `lagging` refusals | Feeds/s |
|---|---|---|---|
| Probe only | 4.9 s | 136,213 | 1,268 |
| Probe and execution lag | 1.5 s | 0 | 1,507 |

The first version used one threshold of 1.5 s on the committed minus the executed timestamp. A lower one was impossible,
because that difference is a whole block interval, up to 500 ms, even on an idle replica. Leaving out the one block in
progress allowed 300 ms.

## The HTTP server

- fasthttp allocates a body's declared length before a handler can refuse it, so 16,384 connections could claim 64 GiB.
  Streaming mode lets the handler reserve from a budget first. It costs one allocation of 24 bytes a request inside the
  library, the only one left on the read path.
- In that mode `PostBody` formats a warning for the logger on every call. A CPU profile showed it; the handler now reads
  the stream itself.
- I planned a connection wrapper that joins header and body in one `writev`. The library's source showed that it already
  does so for a plain TCP connection, and that wrapping the connection would have turned that off.
- Response buffers are pooled and returned through a user value's `Close`, which fasthttp calls after the write. Its own
  buffers belong to connections, so thousands of them would be cold and would each keep the size of their largest response.
  This was chosen by reasoning, not measured.

## Connections beyond the limit

The fault run offers three times the capacity over up to 15,000 connections, and sent only 1.7 times. The replica accepts 2,048 at that
memory setting. The other 13,000 waited in the kernel's queue, or resent their SYN, and got no answer at all. All runs here are on 8 pinned vCPUs.

| Variant | Sent, times the capacity | Goodput |
|---|---|---|
| Hold the excess | 1.7 | 94% |
| Refuse on arrival, three for each answer | 2.0, 2.1 | 76, 79% |
| Four for each, and also from the head of the queue (948b106) | 2.6 | **43%** |
| Hold, and stop listening at the limit | 3.0 in three faults, 2.7 in a later one | 84 to 100% |
| Also reset a half-full kernel queue | 3.0 in six | 77 to 91%, mean 85 |
| Batches of at most 64; of 16 | 3.0 | Mean 85; 91 |
| Fixed batches of 16, half the refusals, a generator without a dial limit (**chosen**) | 3.0 in six | 84 to 102%, mean 97 |

- A refusal cost 28 µs, 13 of them in the kernel's send path, and a feed 118. The formula above allows 11. No typed refusal of every request can meet
  80%, and a cheaper feed makes that worse. A closed port costs the process nothing, and the SDK leaves it at once.
- So about 0.5% of the excess gets a typed refusal and the rest a refused connection. That starts only at `max_connections`; below it, reads are held as before.
  Starting it by the length of the queue would also fail a load balancer's health checks on every replica at once, so I did not.
- The 2.7 came from the first half second: the kernel's queue overflowed, and 1,000 lost SYNs blocked the generator's dialer for a second.
- Fixed batches had been a wrong guess while refusals were unbounded. Now a large batch only keeps some 600 connections in rotation. `BenchmarkOverload`
  gives 94% and 91% with a mean latency of 10 and 18 ms. They were not measured beside a long compaction.
- The capacity rose from 8,000 to 23,000 feeds/s during these runs, through other changes, so the last row is not the gain of its changes alone.

## Reads during a write overload

One replica on 4 vCPUs, offered 35,000 writes/s and 2,500 feeds/s, showed a read p99 near 1 s. My guess was admission: while execution lags, a few reads
are released for each probe, and a probe is slow on busy processors. So I reserved a quarter of the processors for reads that follow each other without a probe.

| Alternating runs of 30 s | Read p99 at the generator, ms |
|---|---|
| Unchanged | 971, 840, 819 |
| Reserved reads | 1,188, 729, 1,057 |

There was no gain, and the change was dropped. In the last run the queue was nearly always empty, and no handler took over 103 ms. So the delay is outside the
handler: before it in the scheduler, or in the generator, which used 3.2 of its 4 vCPUs. The two were not separated.

## A slow voter that the quorum needs

**Problem.** In a partition of 60 replicas into 29 and 31, writes fell from 20,000 to 15,000/s (`fleet.md`). A certificate needed every one of the 31, so
the slowest set the write rate, and it still served over 4,000 feeds/s. Its reads were fast, so no client left it. The leader slowed the writes before
the replica's lag reached `severeLag`, so its admission did not cut them.

| Option | Why not |
|---|---|
| Apply the limit of `severeLag` earlier on a voter that is no further than the quorum | In a write overload that is true of all voters, so a flood of writes would fail the reads. |
| A response header that asks the client to move | It helps from the client's next call on. A generator makes that in a millisecond and a phone in seconds, so it would have fixed the benchmark only. |
| Refuse as `overloaded` | If all replicas lag, calls fail. |
| **The request allows a refusal, and its retry does not** (chosen) | If all replicas lag, a client pays one more round trip a second for each endpoint, and nothing fails. |

**Reproduction.** Three of four voters run, on pinned vCPUs of a 32-vCPU AMD EPYC KVM guest: two have two each, and the third has one, `GOMAXPROCS=8`
and a `write_cost` of 120 µs. A generator on five offers 9,000 feeds/s and 4,800 writes/s of `workloads/large-app.json` at scale 0.0002, for 20 s after 20 s.
The same build runs with and without the refusal, alternately:

| | Acknowledged/s | Write p99, s | Failed calls | The slow voter's feeds/s |
|---|---|---|---|---|
| Without | 4,530, 4,745, 4,867 | 8.4, 1.8, 0.49 | 1,796, 0, 0 | 1,809, 2,207, 2,134 |
| With | 4,820, 4,836, 4,843 | 0.49, 0.34, 0.44 | 0, 0, 0 | 1,482, 1,801, 1,352 |

- **Without `write_cost` the loss did not appear.** A full core slows the reads too, and the SDK then moves them by itself. It needs a replica whose
  serial stage is full while its cores are not, as on the 8-core machines.
- **The first version drew its two endpoints independently**, so one call in nine drew the busy one twice. At 5,000 writes/s it acknowledged 4,641, 4,690 and
  5,035/s against 5,117, 4,714 and 4,169 without it: no clear gain. The two are now distinct.
- The threshold of 150 ms is below the queue that the leader permits. No other was tried.
- The partition of 60 machines was not repeated.

**On separate machines, without `write_cost`, neither version lost writes.** Three of four voters had 8, 8 and 6 vCPUs, and six generators of 4 offered 14,000 feeds/s and
20,000 writes/s at scale 0.002, for 20 s after 20 s. That is about the load of each of the 31, with a fifth of their documents or less. No call failed:

| Alternating runs | Acknowledged/s | Write p99, ms | Read p99, ms | The small voter's feeds/s |
|---|---|---|---|---|
| e52bfc3 | 19,996, 19,838, 19,967 | 541, 362, 430 | 23, 41, 30 | 4,136, 3,968, 3,485 |
| 5e0c62b, which also has a new pacer | 19,914, 19,909, 20,099 | 365, 395, 348 | 23, 35, 33 | 3,753, 3,398, 2,979 |

So this shows that the change costs nothing at the target's write rate, and not that it fixes the run of 60. The small voter used 3.5 of its 6 cores, where the
slowest of the 60 had used 6.8 of 8.

The threshold is now 1 s. With the data on disk, a lag of 300 to 700 ms is normal, and shedding from 150 ms left so few reads active that 8% of the feeds timed out on a replica
whose cores and disk had room. The cost is that `busy` no longer relieves a voter that the quorum needs, because the leader's window keeps its lag below that.
The two were then [separated](write-backpressure.md#an-overload-with-the-data-on-disk). The active reads follow the lag behind the quorum, and `busy` starts at 400 ms, which is between the two earlier values and was not compared with them.

## Large requests and slow clients

The probe above has since been replaced by the [event loop's queue](event-loop.md).

**Problem.** Admission counted reads. With 512 MiB of memory, 128 connections that repeated a query of 33 MB, five that downloaded it at 1 MB/s, or 24 stalled uploads of
4 MiB each made the first small write fail. One counter of unsent bytes refused every proof, receipts included, and nothing limited what was being built.

| Option | Why not |
|---|---|
| Refuse a large request at once when its pool is full | Its client repeats it at once, and each attempt costs a search. A few slow clients then hold the pool for good |
| Stream the proof | A slow client would pin its snapshot, and with it every page that later blocks replace |
| Build first, and reserve the exact size | It needs 64 MiB of scratch for each builder, and a query of 1 MB waits behind all larger ones, whose size is unknown |
| Evict by bytes times seconds | Two honest downloads of one size would evict each other |
| **Reserve 2, 8, 32 and 64 MiB in turn, smallest first; evict what is twice the size or stalled** (chosen) | The failed attempts are wasted, and a flood can starve the largest |

These were rejected by reasoning, not built. What the measurements added:

- **A mapping for each large response** frees its memory with its reservation, where garbage would wait for a collection. Filling 8 MiB took 7 to 8 ms in small pages
  and 0.8 ms in huge ones.
- **The size of the response was not a bound on memory.** From disk, a scan loaded all its entries before the encoder met its limit, and 128 connections took the replica to
  915 MiB. The prover now checks the sizes in the parent pages before each read: 534 MiB. The rest was the heap's limit, which did not leave room for the mappings: 450 MiB.
- With those 128 connections from disk, on 3 vCPUs, only three large queries were answered in about 25 s, because the first attempts of new ones always go first. Smaller calls did not fail.
- The kernel buffered megabytes for each client that did not read. `TCP_NOTSENT_LOWAT` limits that to about 128 KiB.

## Figures with the page store

| Load | Result | Command |
|---|---|---|
| Three times the capacity of a one-core replica, on 1,000 and 4,000 connections | 88 to 97% and 88 to 115% of the capacity, with a mean latency of 13 to 14 and 28 to 48 ms | `go test ./tests/operations -run NONE -bench Overload`, three runs of 57db603 or earlier on 3 vCPUs |
