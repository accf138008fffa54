# Reset HTTP/2 streams passed the proxy's limit for each source

**Found by** `TestHAProxyKeepsConnectionsForOthersBesideABusyClient`, which had failed once in about 40 runs of its package on busy cores. With three copies on one core, it failed twice in about 20 runs, for two reasons.

## Status 502: a bug of `deploy/haproxy.cfg`

**Symptom.** Another source got status 502. When the replica refused connections, up to 31 of its 32 held a request whose sender had gone, although the proxy allows each source 4.

**Cause.** HAProxy 2.6 stops counting a request when its HTTP/2 stream or connection is reset. The replica keeps waiting for that request's block. With a backend that holds each request, and 40 abandoned ones of one source:

| The client ends a request by | Held at once, before | After |
|---|--:|--:|
| Closing or resetting HTTP/1.1, or closing HTTP/2 | 4 | 4 |
| Resetting the HTTP/2 connection or the stream | 40 | 4 |

TLS gave the same numbers.

| Option | Verdict |
|---|---|
| The replica evicts a request whose client has gone, and ends its wait | Not built. A write whose wait ends returns no credit to the gate, so the same client could close that for all. Without the writes, it would only choose another path |
| No HTTP/2 at the proxy | Browsers need it for more than four waits |
| **The proxy passes each HTTP/2 request to itself in HTTP/1.1, and counts it there** | Chosen |

**Cost.** A request in HTTP/2 passes HAProxy twice, which was not timed. The configuration needs Linux for its abstract socket. Other proxies were not tried.

**Test.** `TestHAProxyCountsARequestThatItsClientHasCanceled`, which failed 20 of 20 runs before.

## "Server closed idle connection": the test starved itself

Go's transport continues a dial after its request has timed out, so the busy client had up to 20,000 goroutines. Each `bind` also searched the ports that its closed connections still held. Another client's dial then took up to 6.5 s to return.
In the failed run it presumably exceeded the proxy's 10 s for a request; that run had no such timer. The busy client now has at most 64 connections, one for each sender, and leaves the port to `connect`. The assertions are the same.

With both changes, 120 of 120 runs passed under the same starvation, and no replica refused a connection.
