# One bad answer ended every Go call on an HTTP/2 connection

**Found by** an independent test of the Go client, as a lead. With an HTTP/2 `Transport`, an invalid response failed a concurrent attempt with "use of closed network connection", in 20 of 20 runs.
The client's own transport has a custom dialer, and so does not offer HTTP/2.

**Cause.** The client closes the connection of a bad answer, so that a balancer that assigns connections chooses anew.

**Fix.** It does so only after an HTTP/1 response. Replicas serve only HTTP/1, so an HTTP/2 connection ends at a balancer that sees each request and its `route`.

**Test.** `TestInvalidResponseSparesOtherCallsOfAnHTTP2Connection`.
