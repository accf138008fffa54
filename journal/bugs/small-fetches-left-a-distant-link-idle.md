# Small fetches left a distant link idle

**Found by** an independent test of [the shorter fetch timeout](fetch-timeout-prolonged-an-outage.md), which caused it. With 13 Mbit/s, a round trip of 300 ms and writes of 9 Mbit/s, a restarted voter never caught up.

**Cause.** One fetch is in flight, and its size stopped growing at a transfer of 600 ms, so the link was idle for a third of the time.

**Fix.** The size grows until a transfer also covers four round trips.

**Cost.** A dead source costs a distant replica a longer timeout: 15 to 17 s without a root in an independent test's runs, against 9 s.

**Tests.** `TestFetchesKeepADistantLinkBusy`, `TestKnownIssueDistantReplicaWaitsLongForADeadSource` and `TestKnownIssueDeadSourceOfADistantVoterProlongsAnOutage`.

## Attempt: end the wait when the relay loses the source

Each variant ends a wait of at least 600 ms, and adds a condition to the previous one:

- A: the link to the source is down.
- B: no neighbor reaches the source either, and another link is fast.
- C: the source has been lost for 2 s.

The table has the simulated seconds until a voter of four serves, for six seeds. It was down for 30 s, and has 800 KB/s and a round trip of 300 ms. The fault starts after 12 to 14 s. Without one, it takes 44 s.

| Fault | Unchanged | A | B | C |
|---|--:|--:|--:|--:|
| The source crashes | 37–40 | 31–35 | 31–35 | 28–32 |
| It restarts after 3 s | 61–62 | not run | 44–48 | 43–48 |
| The voter is cut off for 5 s | 64–65 | 51–**78** | 64–65 | 64–65 |
| Its links stall for 1.2 s in every 6 | 44–48 | 44–**over 130** | 44–48 | 44–48 |
| The source's links stall once for 1.2 s | 42–45 | not run | **48–50** | 42–45 |
| The same for 3 s | 43–48 | not run | **46–51** | **48–54** |
| The same for 4 s | 44–49 | not run | 45–**54** | **47–59** |

None was kept, because each is worse in some row. The likely cause is that the first response still arrives, and shares the link with the second.

C is the one to try on real processes. It cut the outage in the test from 14.4 to 6.3 s, where another peer's crash costs 5.1 s. Its loss may be an artifact: the relay closes
the connections of a link that is down for 2 s, and the simulator still delivers their packets.
