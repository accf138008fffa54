# Hedges of slow attempts delay queued calls in Go

**Found by** the comparison for [replaced attempts](go-replaced-attempts-delay-queued-calls.md). With answers of 3 s and 64 slots, 192 reads need 9 s, but 80 time out, also without any replacement.
So do 51 of 450 at a steady 15 reads/s, which need 70% of the slots.

**Cause.** The hedge delay is at most 2 s, so every call hedges. A hedge is then the newest waiter, and takes a slot ahead of calls that have sent nothing.

**Tried, not kept.** A free slot went to a call without a pending attempt first. In a second version, a hedge kept its priority once an attempt that had started 500 ms after its call's last one was answered.
Failed calls in simulated time, as means of 1 to 20 runs:

| Case | Now | Hedges last | Hedges last unless overtaken |
|---|--:|--:|--:|
| 192 reads of 3 s | 80 | 0 | 0 |
| 15 reads/s of 3 s | 51 | 0 | 0 |
| 300 workers read in 50 ms; one of four endpoints goes silent | 0 | 94 | 0 |
| 300 workers write in 3 s; the same fault | 0 | 64 | 9 |
| 80 writes/s of 500 ms; a quarter of the routes are silent | 25 | 0 | 83 |

Both fail calls that succeed now when one replica is silent, which is the more common fault.

**Fixed** by [the new transport](../client-transport.md). The test is `TestHedgesOfSlowAttemptsDelayNoQueuedCall`.
