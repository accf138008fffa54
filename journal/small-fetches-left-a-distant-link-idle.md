# Small fetches left a distant link idle

**Found by** an independent test of [the shorter fetch timeout](fetch-timeout-prolonged-an-outage.md), which caused it. With 13 Mbit/s, a round trip of 300 ms and writes of 9 Mbit/s, a restarted voter never caught up.

**Cause.** One fetch is in flight, and its size stopped growing at a transfer of 600 ms, so the link was idle for a third of the time.

**Fix.** The size grows until a transfer also covers four round trips.

**Cost.** A dead source costs a distant replica a longer timeout: 15 to 17 s without a root in a tester's runs, against 9 s. Ending the wait when the relay loses the source was not tried.

**Tests.** `TestFetchesKeepADistantLinkBusy` and `TestKnownIssueDistantReplicaWaitsLongForADeadSource`.
