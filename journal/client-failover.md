# Client retries and hedging

## Problem

One client must hide a dead, paused, slow, lagging, overloaded or lying replica, and must not multiply the load when all
replicas are overloaded. The two aims pull against each other: the retry that hides one overloaded replica is the retry
storm that keeps a whole cluster down. Refusals are unsigned, so no single one can end a call either.

## Method

`internal/failover`'s tests run the policy in simulated time: 1,000 calls a second, replicas that answer in 2 ms, and a
fault that starts after a warm-up. Each row below removes one mechanism from the final policy. The endpoint choice is
random, so counts vary by a few between runs; these are single runs of `go test -v ./internal/failover`.

| Policy | One of 4 paused: requests to it, of 5,000 calls | Longest call | One of 4 dead: requests to it | 29 of 60 paused: requests | Longest call |
|---|---|---|---|---|---|
| Final | 7 | 32 ms | 5 | 5,154 | 212 ms |
| No hedge before 2 s | 139 | 2,002 ms | not run | 5,511 | 4,002 ms |
| No penalty after a failure | 416 | 32 ms | 1,696 | 6,463 | 10 s, the timeout |
| Random endpoint, not the less busy of two | 12 | 32 ms | 5 | 5,191 | 212 ms |
| Full traffic when a penalty ends, not one probe | 17 | 32 ms | 5 | 5,183 | 92 ms |

| Requests for 10,000 calls | All replicas shed | All replicas take 500 ms |
|---|---|---|
| Final, with the budget | 11,205 | 10,293 |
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
