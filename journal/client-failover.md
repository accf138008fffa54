# Client retries and hedging

[A later design](client-transport.md) has replaced this policy, and keeps most of its findings.

## Problem

One client must hide a dead, paused, slow, lagging, overloaded or lying replica, and must not multiply the load when all
replicas are overloaded. The two aims pull against each other: the retry that hides one overloaded replica is the retry
storm that keeps a whole cluster down. Refusals are unsigned, so no single one can end a call either.

## Method

`internal/failover`'s tests run the policy in simulated time: 1,000 calls a second, replicas that answer in 2 ms, and a
fault that starts after a warm-up. Each row below removes one mechanism from the policy as it was before the limit on requests
in flight, which has its own section. The endpoint choice is
random, so counts vary by a few between runs; these are single runs of `go test -v ./internal/failover`.

| Policy | One of 4 paused: requests to it, of 5,000 calls | Longest call | One of 4 dead: requests to it | 29 of 60 paused: requests | Longest call |
|---|---|---|---|---|---|
| Whole policy | 7 | 32 ms | 5 | 5,154 | 212 ms |
| No hedge before 2 s | 139 | 2,002 ms | not run | 5,511 | 4,002 ms |
| No penalty after a failure | 416 | 32 ms | 1,696 | 6,463 | 10 s, the timeout |
| Random endpoint, not the less busy of two | 12 | 32 ms | 5 | 5,191 | 212 ms |
| Full traffic when a penalty ends, not one probe | 17 | 32 ms | 5 | 5,183 | 92 ms |

| Requests for 10,000 calls | All replicas shed | All replicas take 500 ms |
|---|---|---|
| With the budget | 11,205 | 10,293 |
| No budget, backoff only | 185,502 | 12,008 |

## Findings

- Backoff alone amplifies an overload 18.5 times, because each call keeps retrying for its 10 seconds. The budget holds it
  to 1.12. Its price is that a call fails at once when every endpoint sheds and the budget is empty.
- The budget must not pay for the first retries to a healthy endpoint. Otherwise one replica that claims overload could
  empty it with a single burst, and fail calls that the others would serve.
- Choosing the less busy endpoint, without penalties, prefers a dead one: it fails fastest, and got 34% of the calls.
- Choosing the less busy endpoint and probing with one request each save only a few requests at this rate. They are kept
  because those requests grow with the call rate, and each costs a hedge from a budget of 200.
- The first version hedged a leased snapshot like any read. Other replicas refused at once, each refusal caused a retry to
  the lease's replica, and one 3-second page was requested 7 times. Such a call now hedges only after 2 seconds.
- Reads and writes have separate health records. A replica that is cut off serves reads for seconds and no writes, and a
  write's latency would stretch the hedge delay of reads.

## The collapse that the simulation missed

The first policy passed all of the above and collapsed on real machines. With four replicas and four generators of four cores
at 10,000 feeds/s, a brief overload became a lasting 8 feeds/s; `connect` was 32% of a generator's CPU, and ports ran out.
The budget bounded requests per call, but nothing bounded calls, and each lost hedge or timeout canceled its request, which
closes an HTTP/1.1 connection. The simulated replicas had no capacity and their connections no cost. Four changes followed:

- At most 64 attempts are in flight to an endpoint, counted until verification ends, because the client may be the bottleneck.
- Further calls queue, newest first ([later](load-generator.md#the-highest-read-rate) only once one has waited 100 ms). No early hedge is sent while the queue is not empty.
- An attempt outlives its call by up to 2 seconds, instead of being canceled.
- Retries draw on the budget while no request succeeds. When all replicas lag, 10,000 calls now take about 11,200 requests.

They were measured together, not one by one. In simulation, three times the capacity for 15 seconds gives a goodput of 99%
over 256 connections. The real test had one client process with `GOMAXPROCS=2`, which also generated the load, and four local
replicas, on a 32-vCPU AMD EPYC KVM guest at a load average near 20. It offered three times its closed-loop rate for 15
seconds, then half of it. Each row is one run.

| Queue | Closed-loop feeds/s | Goodput in each second of overload | Open files | New calls in seconds 2 to 4 after it: median | p99 |
|---|---|---|---|---|---|
| The backlog may fill every slot | 5,828 | 3,275-5,089 | 312 | 34-47 ms | 135-151 ms |
| Calls older than 1 s use a quarter of the slots (chosen, and [later removed](bugs/queued-reads-starve.md)) | 5,409 | 2,940-4,926 | 317 | 8-14 ms | 28-132 ms |

Goodput is about 72% of the closed-loop rate, with the same two cores also creating and failing 12,000 calls a second. No
call that started after the overload failed, and the median was back at 1 ms once the backlog had drained, after 4 to 5
seconds. Dropping the backlog would end that sooner, but would also fail a burst that the cluster can serve within the timeout.

Stack growth was 3% of the collapsed generator's profile, so each attempt still has a goroutine of its own.

## HTTP stack and buffers

The client calls an `http.RoundTripper` directly. fasthttp's client was not tried: it cannot cancel a losing hedge, and
has no WebAssembly transport. With 120 KB responses (no join index), verification is 80% of the client's CPU profile, which
bounds what another stack could gain there. The share is lower for smaller proofs, and was not measured for them.

| Per feed, three alternating runs of 8,000 | Allocated | Allocations | Client CPU |
|---|---|---|---|
| With `Result.Release` | 11-13 KB | 94-95 | 1.4-1.5 ms |
| Without | 857-859 KB | 351 | 4.3-4.4 ms |

That was a 32-vCPU AMD EPYC KVM guest at a load average near 80, with `GOMAXPROCS=2`, so only the ratio of the CPU figures
means anything. Release stays explicit: rows alias the buffers, so a finalizer could reuse memory that a caller still reads.
