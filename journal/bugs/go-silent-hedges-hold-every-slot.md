# Silent hedges held every slot of a Go client

**Found by** an independent test of the failover. After 4 s of silence at its only endpoint, at 40 reads/s, about 100 reads failed and none succeeded for 8 more seconds.

**Cause.** A hedge was never replaced, so that a slow answer could arrive, and a replacement counted as one.

**Fix.** Only an accepted [loss probe](go-replaced-attempts-delay-queued-calls.md) now causes replacements, so hedges need no exemption. That entry has the cost.

**Test.** `TestCallsSucceedAfterAnOutageThatLosesEveryAttempt`. On real replicas behind a proxy that discards the connections of 4 s, three runs each failed 22 to 73 of 640 reads before and none after. The slowest took 4.0 s.
