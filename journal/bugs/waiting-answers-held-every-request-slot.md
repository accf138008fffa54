# Answers that waited for a retry held every request slot

**Found** by an independent test of the Go SDK. With bursts of 3,000 reads in one session, up to 5,396 of 29,700 failed as overloaded, and so did reads of other sessions.

**Cause.** Since 9effb47, an answer waits in its verifier for the retry of an overtaken read. It kept its slot of `MaxInFlight` meanwhile, so the retry got none until half of the timeout had passed.

**Fix.** A verified answer releases its slot before it waits. TypeScript has no such slots.

**Test.** `TestAnswersThatWaitForARetryLeaveItARequestSlot`. In the original script, 0 of 90,000 reads fail, and the slowest takes 554 ms.

**Cost.** None measured. The retry has no priority in the queue, so by the code a lasting overload can still delay the answers of its own session.

The wait [was later removed](watch-starved-reads-of-its-session.md), and this fix with it. Its test remains as `TestBurstOfOvertakingReadsFinishes`.
