# One transport policy for both SDKs

## Problem

The Go SDK's failover had grown by one mechanism for each bug, to 1,580 lines and 42 constants. A client had five pools, each with its own view of the endpoints and its own budget, and further code told one pool what another knew.
The TypeScript SDK had other rules. Ten known issues remained, nearly all of one cause: a client cannot see whether a request is slow or lost, so it sent the body again.

The requirement was that every existing scenario keeps its limits, also over HTTP/1.1 and over any `http.RoundTripper`. [spec/transport.md](../docs/spec/transport.md) is the result.

## What replaced what

| Before | Now |
|---|---|
| Five pools; suggestions between them, revisits, and a special error for a later epoch | One table. Every attempt after the first takes the top of one ranking, in which the latest responder wins a tie. |
| Hedges queue with calls; loss probes, replaced attempts, a probed route, a longer delay during a backlog | A hedge never queues. It needs no slot once a later request has been answered, as in TCP's RACK, and a probe supplies that answer if lost requests hold every slot. |
| A hedge for each silent attempt, within a byte limit | From 4.4 s, one hedge each 400 ms |
| A grace period and two timeouts for overloaded writes; a probe time; a count of successes | A retry is free at an endpoint that is healthy or has been idle for 1 s. Otherwise it pays or waits. |
| Tracked uploads above 64 KiB, and a presumed rate for writes | One presumed rate above 16,000 bytes, and an acknowledged upload |
| A wrapper that watches for silence of all requests | The silent attempt itself marks the connections. |

**The code did not halve.** It has 1,437 lines and 27 constants, of which the state machine that TypeScript mirrors is 787 lines. The rest is HTTP, buffers and goroutines, which no policy removes.
I had expected HTTP/2 to make slots and probes unnecessary. But they also hide a silent replica behind a load balancer, which answers pings, and local clusters have no TLS.

Removing one rule at a time from the finished policy, in simulated time:

| Without | Effect |
|---|---|
| The hedge without a slot | 32 reads of 300 workers fail when one of four endpoints goes silent. A silent route delays reads by 8 s. |
| Probes | All calls fail once a silent route or an outage of 4 s holds every slot. |
| The search | A call reaches 10 of the 12 endpoints that it needs. |

One health column for all requests was rejected on paper. The leader sheds writes whichever replica receives them, so a write overload would have marked every endpoint unhealthy for reads. The table has a column for each of three classes, and a failed read counts in all.

### What failed on the way

- **A margin for "lost".** An attempt first counted as lost only when one that started 1 s later had been answered. With 300 workers and writes of 3 s, requests move in rounds, so that took a second round, and 11 calls failed. Any later start now suffices, once the attempt has been quiet for 1 s.
- **A search that began with the first hedge after 4 s.** With a hedge delay of 1.8 s that was at 5.8 s, and the twelfth endpoint answered at the deadline. It now starts by the clock.
- **The queue.** Newest first after 100 ms failed 255 calls of 320 workers. Either of two changes alone fixes that: waiting for a sixteenth of the timeout, or giving every 16th slot to the oldest.
  The first keeps the order of arrival for a steady queue, and without the second 231 calls fail after a stall of 1 s. A steady queue of over 625 ms still starves; that needs a way to tell a closed loop from an overload. [One attempt](bugs/long-queue-starved-reads.md) was undone.

## Writes: one request or two

`/v1/submit` acknowledges an upload, and `/v1/results` waits. I built the client with that pair for every write, and compared it with `/v1/write`. One replica had two vCPUs of a shared AMD EPYC guest and the generator one, over HTTP/1.1; three alternating runs of 6 s.

| Writes/s | Replica's CPU for a write, µs: one request | Two | Generator's: one | Two |
|--:|---|---|---|---|
| 150, about one in a request, as from phones | 564, 601, 589 | 774, 728, 618 | 382, 490, 417 | 594, 695, 604 |
| 3,000, about 15 in a request | 100, 98, 97 | 109, 107, 95 | 84, 106, 84 | 100, 99, 92 |

The second request costs the replica about 20% for single writes and 5% for joined ones. It also gains nothing for a small write: if the first replica is silent, a hedged wait learns only after 3 s that the write is missing, while a hedged write has applied by then.
So only a write above 16,000 bytes takes the pair. 20,000 writes/s were not run; they take the same path as before.

An acknowledgment proves nothing. The first wait goes to the same replica, which alone hears that the leader has shed the write. A proof that it is pending causes the next upload. In simulated time, a lost write then applies within 4 s, or 5 s if that replica is silent, and a shed one within 2 s.

**Not solved:** a silent replica still costs a large write its presumed upload time, up to half of the timeout. The first upload therefore goes to the latest responder. I considered a small request beside the upload as a test of the replica.
It cannot tell a dropped connection from a slow one, and would have been one more mechanism. Joined small writes can still be sent twice on a slow uplink, because their first hedge does not wait.

## An answer that is stale on arrival

The client had already cached the verified proof, and only a read that was overtaken used it. Now every retry does. It also skips the nonce exchange that preceded the retry, because a delta passes by its timestamp.

A real replica served 577 KB of documents through a TCP proxy with 1.6 Mbit/s each way, a round trip of 150 ms and four endpoints. The proxy has no slow start and no loss, and nothing changed during the download. Three runs each; the bytes are both directions.

| Client | Before | With the delta | Also with the allowance for a new connection |
|---|---|---|---|
| New, plain HTTP | 6.8 to 7.0 s, 1.20 to 1.41 MB | 3.5 s, 0.61 MB | Not run |
| New, TLS | 7.2 to 7.8 s, 1.46 to 1.52 MB | **4.9 s, 0.82 MB** | 3.7 to 3.8 s, 0.60 MB |
| After one read, TLS | 6.5 to 6.8 s, 1.16 to 1.37 MB | 3.6 s, 0.59 MB | 3.6 s, 0.59 MB |

The simulation, in which a document changes in every block, went from 6.6 s and 1.20 MB to 3.4 s and 0.62 MB, and had hidden the bold case. TCP, TLS and the request take 450 ms, so a new client always hedged at 300 ms.
Canceling an HTTP/2 stream does not recall what the server has buffered, here 200 KB.

I first raised the initial delay to 750 ms. That failed the test of a bound of 200 ms, where a hedge happens to move the nonce exchange out of phase with the blocks. Now only a request to an endpoint that has never responded gets three times the delay.
A connection that was closed while idle gets no such allowance.

## HTTP/2

The SDK's transport offers it, with a ping after the call's timeout and a write timeout of half of that. Pings of 2 s would wake a phone's radio throughout a watch, and an upload on a slow link delays their answer. A call does not depend on them:
after 2 s of silence the next request is the last on its connection, which also works for an app's own transport. The same replaces the connection of a bad answer, without ending the other streams.

## CPU of a read

| | Before | Now |
|---|---|---|
| `Pool.Call` on an in-memory transport with 60 endpoints, one vCPU, µs | 11.5, 7.9, 6.4 | 8.0, 5.1, 5.7 |
| The same on three vCPUs, µs between calls | 6.0, 6.4, 5.2 | 9.8, 6.4, 5.9 |
| The generator at 800 feeds/s, µs for a feed | 557, 471, 499, 464 | 486, 493, 482, 444 |

The runs alternated on a loaded guest, and the differences are within their noise. One mutex now guards the whole state, which the second row may show; a process with many more cores was not measured.

## Review

**The mutex stays.** It is not held during `Prepare`, the exchange or the verification. In a profile of `BenchmarkConcurrentCalls` with 60 endpoints, the code under it took at most 1.4 of a call's 6.4 µs.
By extrapolation that allows 700,000 calls a second without contention, and at about 480 µs for a feed, 32 cores make 67,000. The µs between calls, with a pool for each goroutine as the control:

| Threads | Verification | One pool | Control |
|---|--:|--:|--:|
| 2, on 2 vCPUs | None | 5.7, 6.6, 5.5 | 4.8, 5.1, 4.7 |
| 2, on 2 vCPUs | 100 µs | 56, 59, 63 | 84, 68, 65 |
| 16, on a guest with a load average of 220 | None | 19, 25 | 9, 10 |
| The same | 100 µs | 92, 84 | 76, 65 |

The last two rows had about two cores' worth of time, and a holder of the mutex could be preempted. They do not show how a client scales on 16 free cores, which remains unmeasured.

**`TestProbesAreLimited`** had become an upper bound, which a client without probes would pass. It requires exactly 96 requests again. Its case of 22 calls expected 86 before, one probe for each call.
That limit was the cause of the known issue of outages over 7.5 s, so it stays removed, and the rate of four probes a second is the bound.
