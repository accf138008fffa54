# A flood from many addresses took the other clients' connections

**Found by** `benchmarks/floods.sh`. Status requests or result lookups arrived at three times a one-core leader's capacity, from 5,000 addresses. A server-side client lost 17 to 26% of its reads and writes.

**Cause.** The flood's queued requests held every connection, and each of its addresses had too few to be evicted. So each new connection replaced one of the address with the most, which was the honest client's.
Large reads that waited for memory did not count as queued, so they did not even slow the accepts.

**Fix.** A new connection first replaces the request that has been queued longest, once only the cost of a refusal keeps it there. A large read's wait for memory counts as queued. Each eviction now leads to
a handshake, so the accepts beyond the limit follow the processors. The client then lost no call beside the status requests, and 1.2% beside the lookups.

**Cost.** In an overload at the connection limit, a replica accepts 20 connections a second for each processor, where it accepted 100 in all. [admission.md](../admission.md#floods-at-three-times-the-capacity) has what still fails.

**Tests.** `TestOverdueRequestIsReplacedBeforeAConnectionOfTheLargestClient` and `TestLargeReadThatWaitsForMemoryCanBeReplacedAtTheConnectionLimit`.
