# Beside a steady queue, every read with a short deadline failed unsent

**Found by** an independent test of [the fix for long queues](long-queue-starved-reads.md). 39b53940 does not have it.

**Symptom.** 600 workers shared a client with two reads a second that had a deadline of 1 s, at one endpoint with a round trip of 200 ms.

| Client | Failed reads with the short deadline | Failed reads of the workers |
|---|--:|--:|
| 39b53940 | 6 of 40 | 941 of 9,169 |
| With the order of arrival for a steady queue | 40 of 40 | 0 of 8,518 |
| After the undo | 5 of 40 | 988 of 9,125 |

**Cause.** A queue counted as steady if it drained within half the timeout of its oldest call. That was longer than the whole timeout of the other calls, and their expiries were too few to end the state.

**Fix.** The rule for steady queues is undone in both SDKs. It failed one kind of call entirely, and raised the 90th percentile just above the capacity from 0.5 s to 2 to 6 s.
A queue by earliest deadline might serve both kinds, and has not been tried.

**Cost.** A fixed number of callers again starve their oldest reads once the queue exceeds 1/16 of the timeout, which is a known issue.

**Test.** `TestReadsWithAShortDeadlinePassALongQueue`, and "most reads with a timeout of 1 s pass a long queue" in failover.test.ts.
