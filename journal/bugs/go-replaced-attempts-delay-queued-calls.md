# Replaced attempts timed out slow reads in Go

**Found by** an independent test of the fix for a silent replica behind a load balancer (7815167), which caused it. With answers of 3 s at one endpoint, 14 of 100 concurrent reads timed out. None did before.

**Cause.** While hedges waited for a slot, each first attempt was canceled after 2 s, shortly before its answer. Silence alone does not distinguish a lost attempt from a slow one.

**Fix.** An attempt is replaced only on evidence. After those 2 s, a call sends a loss probe: a hedge with a new route that needs no slot, while its attempt keeps running. An endpoint gets at most four a second,
and a call has at most one pending. A probe that is accepted has overtaken the same request by 2 s. Then each older silent attempt is repeated in its slot, on the probe's route.

**Tried, not kept.**

- Shared slots: each silent attempt kept running beside its repetition. That doubles the connections of a stall, and failed more calls after one.
- Probes, with a random route for each replacement. A quarter of those reach the silent replica again: 14 of the table's 100 writes failed.

Failed calls in simulated time, as means of 3 to 40 runs, with 64 slots and one endpoint unless stated:

| Case | Calls | No replacement | 7815167 | Shared slots | Chosen |
|---|--:|--:|--:|--:|--:|
| Answers take 3 s | 100 | 0 | 15 | 0 | 0 |
| Answers take 9 s | 64 | 0 | 64 | 0 | 0 |
| Answers take 3 s | 192 | 80 | 107 | 80 | 80 |
| A quarter of the routes are silent; 1,000 reads/s of 18 ms | 8,000 | 3,860 | 2,891 | 3,338 | 0 |
| The same; a burst of writes of 1 s | 100 | 100 | 9 | 9 | 3 |
| The same; a burst of reads of 3 s | 100 | 100 | 38 | 100 | 36 |
| All requests of 4 s are lost; 40 reads/s | 640 | 85 | 85 | 0 | 0 |
| Four endpoints stall for 5 s at 70% of their capacity | 10,000 | 1,222 | 1,385 | 1,548 | 1,255 |

In 36 more cases, among them closed loops with a dead endpoint and randomly lost requests, the chosen design failed fewer calls than 7815167, or at most 2 more.
On real replicas behind a proxy that adds 3 s, three runs each failed 6 to 13 of 100 reads before and none after. Neither build failed a call with a paused replica behind deploy/haproxy.cfg (16 clients each,
slowest read 2.1 s before and 2.2 s after), or with all replicas paused for 5 s under `bench` (three runs each).

**Cost.** Probes exceed `MaxInFlight`: by up to 36 requests at an endpoint in these simulations, and never by more than one for each call with a silent attempt. Leaving a silent route takes one more answer's time.
In the fifth row the median write takes 6.7 s, not 5.6 s, and in the sixth the median read 8.4 s, not 5.2 s.

**Tests.** `TestSlowAttemptsAreNotReplaced` and `TestLossProbesAreLimitedForEachEndpointAndCall`. The third row has [an older cause](go-hedges-delay-queued-calls.md).
