# A flaky test of many connections

**Found by** repeated runs of CI's tests on busy cores. With `-race -cpu 1`, `TestHTTP/TLS/many_connections` got "the read timed out in the
queue" in 2 of 4 runs.

**Cause.** The test was wrong. Each of its 50 connections sent the next read as soon as it had an answer. Once a read takes 2 ms, the oldest
in the queue is 100 ms old, which is a lasting overload: the queue serves the newest first and lets the oldest time out, as designed
([overload-control.md](../overload-control.md)). With the race detector and TLS, a read takes about 1 ms on an idle core.

**Fix.** The same 500 reads run in 10 rounds of 50 concurrent ones, and each must still return the exact proof. No newer read can starve a
queued one, so the test fails only if 50 reads take 500 ms. The queue also drains ten times in place of once, and a lost wake-up would show
at each. `TestFloodedReplicaKeepsCertifying` covers a closed loop.

**Test.** With four test processes on one busy core, 16 of 16 runs failed before and 5 of 16 after. Those five took at least nine times as
long as on an idle core.
