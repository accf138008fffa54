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
| **Fair shares of measured time, by class and by 32 hashed flows** (chosen) | One client in 32 shares a flow with a flood of its own kind, on that replica |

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

## What remains

- **Reads do not reliably keep a third beside a write overload.** From disk they keep about 20 to 35%, and the writes about half. From memory on two vCPUs they had 1,110 to 2,820 of about 15,000
  feeds/s, and 720 to 2,538 before. Execution has many runnable goroutines with long slices, and a worker gets one batch for each network poll, which is then 10 ms apart. Try a batch that grows with the time that its yield took.
  From disk, each round of a feed waits for such a poll, so the limit of active tasks sets the rate. Eight processors were not measured.
- **Three limits are still separate.** The signature checks take up to three quarters of the processors and do not yield; each of their batches could be a task. Large builds and compression are tasks, and
  also keep their limit of half of the processors, because neither can be interrupted.
- **Two rules still use lag.** `busy` moves clients to other replicas. The excess lag halves the active tasks, which is execution's only protection at a saturated disk. No run here saturated one, so it stayed.
- **A body is received before its admission**, and an accept has none. The first is the likely cause of the 57% above. Each waiting write also looks up one result at each new root without a task.
- **Small writes of unknown keys from many addresses** share the flows of honest writes, which only the account's lookup tells apart. That flood was not run.
- **Not run:** floods of 60 s, a bare quorum of 31 voters under a read overload, and an open loop at exactly three times the capacity for the kinds other than feeds and handshakes.
