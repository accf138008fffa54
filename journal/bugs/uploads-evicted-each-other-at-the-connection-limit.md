# Uploads from one address evicted each other at the connection limit

**Found by** an independent test of the serving fixes. 1,800 clients of one address uploaded in bursts 250 ms apart to a replica with 1,024 connections, and 1,252 writes timed out. The first release served all.

**Cause.** A new connection could replace any of its own address that had waited 100 ms for its client, also between two packets of a request. The victim's retry evicted the next upload, so few finished.

**Fix.** The 100 ms apply only to a connection that is idle after a response. One in a handshake, before its first request or in a request must have waited 1 s. In the same test, no write fails.

**Test.** `TestUnfinishedRequestIsReplacedByItsAddressOnlyAfterAStall`.

**Cost.** At the limit, a stalled request keeps a new connection of its address out for 1 s instead of 100 ms.
