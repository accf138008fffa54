# One bad answer ended every Go call on an HTTP/2 connection

**Found by** an independent test of the Go client, as a suspected bug. With an HTTP/2 `Transport`, an invalid response failed a concurrent attempt with "use of closed network connection", in 20 of 20 runs.
The client's own transport has a custom dialer, and so does not offer HTTP/2.

**Cause.** The client closes the connection of a bad answer, so that a balancer that assigns connections chooses anew.

**Tried, and undone.** It did so only after an HTTP/1 response. An independent test then put a TLS terminator before each replica, and every call failed while one replica was stopped. Losing an attempt is the lesser bug.

That test also found that a silently dropped HTTP/2 connection [was never replaced](silent-http2-connection.md).

**Fixed** by [the new transport](../client-transport.md). The test is `TestInvalidResponseSparesOtherAttemptsOfAnHTTP2Connection`.
