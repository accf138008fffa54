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

## HTTP/2 through `net/http`

This was the first design, and commit 1c661b2 has it. [The next section](#http2-in-the-event-loop) replaced it.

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

Closing the gap needs HTTP/2 framing in the event loop, which would also remove most of the weights.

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

## HTTP/2 in the event loop

Browsers and the Go SDK choose HTTP/2 wherever it is offered, so the costs above were those of every deployment with TLS: 2,730 active clients at 4 GiB in place of 16,384, and about four times the CPU for a feed.

| Option | Outcome |
|---|---|
| Lower weights | Rejected. They were right: a connection with one wait took 72 KB. |
| Tune `net/http` | The cork and the larger frames had done what its interface allows. |
| Offer HTTP/2 only by a setting | The SDKs need it to cancel a request, and a browser for more than six. |
| A goroutine for each connection on `Framer` | Not built. It keeps a stack and a read buffer, and wakes a thread for each request. |
| Frames in the event loop | Chosen. It has 1,060 lines, against 412. |

- **Reading.** The worker that gets a socket's event reads what has arrived. It gives `Framer` only whole frames, so that one pooled parser serves any connection, and a parked connection keeps only its header table.
- **Streams.** A complete small request joins the worker's list of ready connections, and so runs after the socket is parked again. Running it inside the reader would let one read from disk block every stream.
- **Writing.** The goroutine that finishes a request encrypts and sends up to 64 KiB under the connection's mutex, without a wait. Only a full window or socket starts a goroutine.
  Encrypted bytes cannot be recalled when their stream is reset, so what the kernel has not taken has a reservation of its own. A canceled hedge therefore never closes its connection.
- **Shares.** The connection covers one request. That share is freed under the mutex that sends the last frame, or a client at the limit could be reset for its own next request.

### Memory

`BenchmarkConnectionMemory`, one run: heap and stacks of each of 1,000 connections, after a feed.

| | HTTP/1.1 with TLS | `net/http` | Event loop |
|---|--:|--:|--:|
| Idle | 8.2 KB | 48.6 KB | 9.1 KB |
| With one wait for a feed | 20.6 KB | 71.5 KB | 22.0 KB |

So a connection with one request counts as 1, and a further stream, which adds about 13 KB, as 1. An upgrade loses no client. A wait's figure includes its set of keys, which has a budget of its own.

### CPU

`BenchmarkProtocols`, in µs. The cluster and the client shared 2 vCPUs of an Intel Xeon guest with a load average of 140 to 200. The two versions alternated.

| Server | Client | Feed | Write | Upload and wait |
|---|---|--:|--:|--:|
| HTTP/1.1 with TLS | Minimal | 43, 54, 55 | 105, 93, 139 | 145, 143, 280 |
| `net/http` | Minimal | 177, 136, 121 | 208, 215, 157 | 288, 280, 229 |
| Event loop | Minimal | 56, 53, 53 | 91, 107, 116 | 138, 122, 157 |
| `net/http` | Go's | 256, 226, 151 | 228, 235, 166 | 386, 334, 276 |
| Event loop | Go's | 75, 70, 90 | 106, 108, 222 | 142, 128, 186 |

With clients of equal cost, a feed takes 1.0 to 1.3 times the CPU of HTTP/1.1. **With Go's client it takes 1.3 to 1.8 times.** That client acknowledges a body with window updates as it reads, and each wakes the loop. It also saturates the shared cores.
In profiles of 59 µs against 34, the proof took 12 µs in both, encryption and its copies 12 against 10, and the send 7 against 6. Reading took 7 against 2, and parsing frames 6. I did not measure a browser's cost.

At three times the capacity, 1,000 connections got 108, 101 and 75% of it, and 4,000 got 118% in one run. The root was at most 0.3 s old. The client limited the capacity, to 6,900 to 8,500 feeds a second.

### What went wrong

- My first comparison showed no gain. The old test binary builds its replica from the directory in which it was compiled, which by then had the new code.
- `Expect: 100-continue` on a request that ended with its header reached the writer of HTTP/1.1, and ended the process. The random frames had no unusual header fields, and I found it by reading. They have them now.
- The first memory figures for waits equalled those of idle connections. Those waits named an old height, and had returned at once.

Go's client, Chromium and scripted frames run in the tests. curl, Node's `http2` and the GOAWAY after 90 s of idleness were checked once by hand. Safari, Firefox and OkHttp have not run, and the path for macOS is only compiled.

## Review

A reader who had not written the handler looked for wrong answers, leaks, stalls of flow control and unbounded memory. Each finding first got a test that failed.

| Finding | Kind |
|---|---|
| [A canceled wait kept its share](bugs/canceled-wait-kept-its-share.md) | A leak, for up to 30 s |
| [A stream evicted its own connection](bugs/stream-evicted-its-own-connection.md) | A failed request |
| [Indexed header fields held the event loop](bugs/indexed-headers-held-the-event-loop.md) | A stall of other clients |
| [One large header ended the other streams](bugs/large-header-ended-other-streams.md) | Failed requests of other clients |

No wrong answer, lost wake-up or unbounded buffer was found. New tests grant random windows only once one is used up, upload several connection windows at once, and require that the
gauges of connections and transfers return to 0 after all scripted and random frames. I suspected that TLS key updates could grow the record queue inside one read, but `crypto/tls` refuses the 17th in a row.

Left as they are:

- After GOAWAY, the socket closes 1 s after the kernel has taken the last response. A slow client that is still reading may then get a reset, and repeats the request. This is from reading the code.
- A read whose stream is reset while it is queued still builds its proof.
- Each renewal of an exhausted connection window wakes all of its streams, at most 256.

## The figures of release 39b53940

That release had another admission. The machines were shared with other load.

| Load | Result | Command |
|---|---|---|
| Three times the capacity of a one-core replica for feeds over HTTP/2, on 1,000 and 4,000 connections | 98 to 108% and 122 to 138% of what it answers on 16 connections, with a mean latency of 7 to 9 and 20 to 24 ms | `go test ./tests/operations -run NONE -bench '^BenchmarkOverload$'`, three runs on 10 vCPUs of an Intel Xeon guest, which the clients shared |
| CPU of a one-core replica with TLS over HTTP/1.1, with Go's HTTP/2 client, and with one that sends no window updates | A feed: 43 to 55, 70 to 90 and 53 to 56 µs. A write: 93 to 139, 106 to 222 and 91 to 116 µs. An upload and its wait: 143 to 280, 128 to 186 and 122 to 157 µs | `go test ./tests/operations -run NONE -bench Protocols -benchtime 1x`, three runs on 2 vCPUs |
| 2,000 feeds/s of `realistic-text.json`, without and with [compression](../docs/serving.md#compression) | 38 and 25 to 27 KB a response. The replica takes 155 to 240 and 830 to 1,070 µs for each, and the generator 590 to 840 and 920 to 1,230 | `proofjoin bench --scale 0.002 [--compress-responses]`, three alternating runs of one replica on 8 vCPUs of a busy Intel guest |
| Heap and stacks of a TLS connection, with HTTP/1.1 and HTTP/2 | 8 and 9 KB when idle, and 21 and 22 KB during a wait for a feed | `go test ./internal/server -run NONE -bench ConnectionMemory -benchtime 1x`, one run |
