# A follower on a slow link loses a timeout after each large document

**Found by** an independent test of the clients. At 39b53940 that follower got no page.

**Symptom.** With documents of 100 KB at 256 kbit/s, each page of one change is followed by a page of two that times out: 4 changes in 75 s, and 11 with `Limit: 1`.

**Cause.** The follower takes the whole duration of a page of one change for the round trip, so it always doubles that page.

**Not fixed.** A prototype doubled it only if twice its duration was within the freshness bound. In simulated time, six changes of 3 s each then took 47 s in place of 83.
But after one timeout on a link with a round trip of 2.6 s, 1,500 small changes took 2 h 15 min in place of 2 min 24 s. A fix has to tell the round trip from the transfer, for example by the time of the response's headers.

**Test.** `TestKnownIssueFollowerTimesOutAfterEachLargeDocument`.
