# Every timeline waited behind one client's queries

An independent test of serving found it.

**How it showed.** One client repeated a valid query of 59 KB, with a response of 0.9 MB, on 400 connections to a replica with 3 cores. Another client's
timeline of three follows took 8 s in two reads, and failed after 10 s in the other two.

**Cause.** A read is large by its worst-case cost, which a sibling limit of 5,000 exceeds whatever the user follows. Each large read first reserves 2 MiB,
so all waited in one size class, in order of arrival.

**Fix.** Within a size class, builds take turns by flow: the client's address and the power of two of the cost. A body above 8 KiB is not planned before
its turn, so those of one address form one more flow. The same four timelines then took 375 to 426 ms, from the flood's own address.

- The template is not part of the flow, because a client could then have a turn for each connection.
- Uploads stay in order of arrival. Each reserves several times as it grows, and would wait a whole round each time.

**Cost.** A map operation for each reservation, and a scan of the waiting flows when one empties. Under a flood, a load balancer's address gets the turns of one client.

A flood with the same address and cost class still delayed a read. [trusted-proxies.md](../trusted-proxies.md) fixes that behind a load balancer.

**Tests.** In `TestLargeReadTakesTurnsWithAFlood`, a read waits for 1 build, and for all 50 without the fix. `TestTimeoutKeepsTheTurnOfAFlow` covers the queue.
