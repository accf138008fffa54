# HTTP/2 and acknowledged uploads on the server

## The problem

Over HTTP/1.1 a client cannot tell a slow request from a dead connection, and cannot cancel a request without closing its connection. A write made that worse: one request
covered an upload of unknown speed and a wait for a block, so the only hedge was the whole body again. Eleven rows of the known issues had one of these two causes.

## Acknowledged uploads

`/v1/submit` runs `SubmitWrites` on a goroutine of its own, and responds when that first forwards the writes. `/v1/results` with the wait byte runs the same loop without content.

| Choice | Rejected | Why |
|---|---|---|
| Acknowledge after the first forwarding | After the local checks | A replica without a leader would acknowledge, and its client would wait 3 s for nothing. Now it refuses after 1 s. |
| A second request for the receipt | Headers at once, and the proof later in one response | It saves a round trip, but proxies buffer responses, and the wait could not move to another replica. |
| An optional byte in the request | A wait on every `/v1/results` | Installed SDKs poll that path to resolve a write, and expect an answer at once. |
| Remember the keys that the leader shed, at most 32,768, and report each once | Tell only requests that already wait | The refusal takes about a millisecond and the client's next request a round trip, so nobody would be told, and an overload would cost each write 3 s. Reporting once keeps an old refusal from failing the wait for a later upload elsewhere. |
| The wait bypasses the queue of reads | Admit it as a read | An overload of reads would fail writes, which it does not for `/v1/write`. |

Connections had bounded the small writes in flight. An acknowledged one has none, so a counter with the same limit does. A large body keeps its reservation.

The pair costs more than one request (below), so the SDKs use it only above 16,000 bytes.

## HTTP/2

The event loop makes the TLS handshake. If that chooses `h2`, the socket moves to the Go runtime's poller, and `net/http` gets the `tls.Conn`. A stream is a `connection` without a socket,
so dispatch, budgets, the queue of reads, CORS, proxies, metrics and the fair eviction of connections have no second version. Only reading the header and writing the response differ.

What the source of `net/http` forced:

- It counts a handler against the stream limit until that returns, also after a reset. A parked wait would block its connection for 30 s, so the handler leaves at once, and whichever side finishes last frees the request.
- It sends a short body after the handler has returned, where a client with a window of 0 would hold it outside any limit. So the handler flushes, and a stream beyond the limit is reset and not refused.
- A reset waits behind a blocked socket, and the evicted response keeps its memory until then. After 1 s the connection is closed.
- A stream's read deadline is final once it has fired, so it is extended before the wait for memory as well as after.

### Memory

Heap and stacks for each of 1,000 connections, with frames of 16 KiB:

| | HTTP/1.1 with TLS | HTTP/2 |
|---|--:|--:|
| Idle, after a small response | 8 KB | 28 KB |
| Idle, after a feed | 9 KB | 47 KB |
| A waiting request, in addition | 16 KB | 23 KB |

`max_connections` assumes 16 KiB, so an HTTP/2 connection counts as 4 and a stream as 2. Without weights, a full replica of 4 GiB would use about 1.1 GB where it has planned 256 MiB.

My first version also capped those weights by half the limit of open files. The overload benchmark found it: 2,000 clients had their streams reset at a limit of 20,000 files. Sockets now have their own count.

### CPU

`BenchmarkProtocols`: the whole CPU time of a one-core replica for each request, in µs. The cluster and the client shared 2 vCPUs of an AMD EPYC guest whose load average was over 20, so only large differences mean much. Three runs of the final code:

| | Feed | Write | Upload and wait |
|---|--:|--:|--:|
| HTTP/1.1 | 32, 28, 27 | 113, 102, 92 | 124, 143, 113 |
| HTTP/1.1 with TLS | 63, 55, 42 | 174, 109, 106 | 188, 115, 124 |
| HTTP/2 | 294, 190, 181 | 224, 179, 215 | 394, 250, 375 |

An earlier series had 54, 47 and 58 for a plain feed, 59, 57 and 61 with TLS, and 198, 294 and 211 with HTTP/2. I had expected 2.5 times the cost, and it is 3.4 to 5. At 2,500 feeds a second, that is 0.3 to 0.6 more cores.

Each change alone, in alternating runs:

| Change | Feed without | Feed with | Write without | Write with | Decision |
|---|--:|--:|--:|--:|---|
| Cork the socket until a response ends, for one system call in place of about eight | 213, 318, 212 | 198, 294, 211 | 239, 284, 201 | 215, 219, 172 | Kept |
| Frames of 32,000 bytes, not 16 KiB | 180, 210, 151 | 153, 165, 147 | | | Kept |
| Frames of 64 KiB, not 16 KiB | 198, 294, 211 | 177, 218, 158 | | | Rejected: each connection keeps a buffer of its largest frame, which would need a weight of 6 |

I had guessed that system calls were most of the gap, but the cork gains at most 7% of a feed. In a profile with it, the proof takes 12%, system calls 12% and encryption 8%. Most of the rest is `net/http` passing each frame between
goroutines, and growing the stacks of new ones. A browser accepts only frames of 16 KiB, so larger ones do little for it.

Closing the gap needs HTTP/2 framing in the event loop, which would also remove most of the weights. I did not build that.

### Overload

`BenchmarkOverload`: goodput at three times the capacity, as a percentage of it, on 6 shared vCPUs.

| Protocol | Connections | Goodput | Mean latency, ms | Greatest root age, s |
|---|--:|--:|--:|--:|
| HTTP/1.1 | 1,000 | 98, 95, 88 | 18, 21, 42 | 0.33 |
| HTTP/1.1 | 4,000 | 87, 92, 78 | 47, 36, 30 | 0.34 |
| HTTP/2 | 1,000 | 87, 91, 68 | 24, 41, 37 | 0.49 |
| HTTP/2 | 2,000 | 87, 80, 64 | 44, 33, 45 | 0.41 |

The replica keeps certifying, and every request is answered or refused as overloaded. The capacity itself was 3,000 to 4,300 feeds a second with HTTP/2, against 13,000 to 27,000 with plain HTTP/1.1, so the event loop stays.
Each client of this benchmark has one request open. I did not measure clients that multiplex hundreds.
