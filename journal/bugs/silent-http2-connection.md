# A Go client never replaced a silent HTTP/2 connection

**Found by** an independent test of the Go client with an HTTP/2 `Transport`. After a NAT had dropped the connection, every attempt and hedge still used it.

**Cause.** After 2 s of silence the client closed only idle connections, and one with a pending attempt is not idle.

**Fix.** Once a host has sent no response for 2 s, the next request to it has `Request.Close` set. net/http then sends no later request on that connection, and closes it after the pending ones, so a slow answer still arrives.
The timer is per host, because the responses of the first endpoint that recovers would hide the others.

**Tried, not kept.** `HTTP2Config.SendPingTimeout` and `PingTimeout` of 2 s each also work. But only an app's own transport uses HTTP/2, and the SDK would have to alter it, which it cannot do through a wrapper.

Real replicas behind HAProxy with TLS, and a proxy that silences the open connections; three runs each:

| Case | Before | With pings | Chosen |
|---|---|---|---|
| One read | Times out | Not run | 5.8 s |
| 640 reads at 40/s, one endpoint | 4 to 8 fail; median 2.0 s | None fails; slowest 4.1 s | None fails; slowest 2.5 s |
| The same, four endpoints | 7 to 12 fail; median 2.1 s | Not run | None fails; slowest 3.2 s |

**Cost.** With HTTP/1.1, one connection for each 2 s of an endpoint's silence is not reused.

**Tests.** `TestSilentHTTP2ConnectionIsReplaced` and `TestSlowResponseArrivesOnAReplacedHTTP2Connection`.
