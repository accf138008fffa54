# One live connection hides a Go client's dropped ones

**Found by** an independent test of the failover. After a NAT dropped only the idle connections, 7 to 12 of 20 concurrent reads timed out.

**Cause.** Any response ends the silence after which the client closes its idle connections.

**Tried, not kept.** They were also closed once a connection that had been idle for 2 s stayed silent for 2 s. None of 20 reads failed in one run. It was only tested together with [shared slots](go-replaced-attempts-delay-queued-calls.md), and had no test that failed without it.

**Fixed** by [the new transport](../client-transport.md). The test is `TestDroppedConnectionsAreClosedBesideALiveOne`.
