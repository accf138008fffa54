# A follower that was one page behind never advanced on a slow link

**Found by** an independent test of the clients.

**Symptom.** At 1.6 Mbit/s, with 1,500 posts of 1 KB to read, `changes` and both SDKs' followers failed at the same position on every start. `export` read the same posts in 8 s.

**Cause.** A follower adapted only its window, and the page without one has 1,024 documents. That was older than the freshness bound when it arrived. The rule also ignored that bound, which is below the timeout.

**Fix.** One size runs from 1 change to the largest window. After a slow failure it restarts at 1, and doubles. The page of 1 also measures the latency, which later pages do not count as their transfer.
Without that, a follower whose round trip exceeds an eighth of the bound would stay at one change.
A first version aimed at half of the bound. Timestamps prove only that much, so each second page was read twice, and 1,500 changes took 53 s on a simulated link with a round trip of 1.4 s.
The second also shrank pages before any failure. An independent test showed that a round trip of 1.8 s then took it down to one change, and 30 s behind. So until a page fails, the rule is the former one.

**Cost.** After an outage that fails one page, a follower needs 11 more round trips to reach its first size.

**Test.** `TestFollowerKeepsMostOfASlowLinksRate`, on four links in simulated time, `TestFollowerKeepsItsPageSizeOnALongRoundTrip`, and "a follower whose enlarged page times out requests the smallest one".
