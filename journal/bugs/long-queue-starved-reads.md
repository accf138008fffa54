# A fixed number of callers with a long queue starved their oldest reads

**Found by** an independent test of the client's queue.

**Symptom.** With 1,280 workers at one endpoint that answers in 50 ms, reads timed out unsent. In order of arrival, each would have taken 1 s.

**Cause.** The client took any queue whose oldest read had waited 1/16 of its timeout for an overload, and served the newest first.

**Open.** This fix was undone, because it [failed every read with a short deadline](steady-queue-failed-short-deadlines.md).

**Attempt.** In both SDKs, a queue kept the order of arrival while it was steady: as many calls enter it as get a slot, within 1/64, and it drains within half a timeout. A fixed number of callers has that
property. An overload enqueues more, and the time after one fewer, so both behave as before. A higher threshold alone was rejected, because every overload would begin with seconds of waiting for all calls.

**Cost.** A load just above the capacity looks steady at times, so fewer calls fail and more wait. Simulated Poisson arrivals for 60 s at one endpoint:

| Load | Failed calls, before | After | 90th percentile of the others, before | After |
|---|--:|--:|--:|--:|
| 100% | 0 | 0 | 0.2 s | 0.2 s |
| 102% | 1,037 | 0 | 0.5 s | 2.1 s |
| 105% | 4,126 | 1,366 | 0.5 s | 6.2 s |
| 120% | 16,331 | 16,331 | 0.1 s | 0.1 s |

Callers whose queue takes over half their timeout still starved, as an overload.

**Test.** `TestKnownIssueLongQueueStarvesReads`.
