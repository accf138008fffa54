# A crowd of new TLS clients stopped the certificates

**Found by** an independent test. Feeds that each arrived on a new connection, at three times the capacity of four one-core voters with an RSA certificate, left 5 to 9 s without a height.
A sixth of a connected client's calls failed, and under 10% of the capacity was answered within 1 s.

**Cause.** Each accepted connection started its handshake at once. Up to `max_connections` of them were runnable, with the priority of consensus. The reads behind
the finished ones timed out, which wasted those handshakes too.

**Fix.** Each read of the socket during a handshake returns through the [admission](../admission.md), and each wait for the client releases it. The newest hello goes first, a handshake
that has begun precedes the new ones, and one that times out is closed. A hook in `GetConfigForClient` would have been shorter, but misses the key exchange of TLS 1.2 and that after a
second hello. The same load then failed none of the connected client's calls, with at most 1.1 s between heights.

**Cost.** Two or three passes through the queue for each handshake.

**Tests.** `TestNoRequestBypassesTheAdmission` and `TestClientThatStallsItsHandshakeHoldsNoAdmission`.
