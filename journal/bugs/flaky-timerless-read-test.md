# A flaky test of reads without timers

**Found by** repeated runs of CI's tests on busy cores. In 1 of 8 runs of `npm test`, "concurrent reads of a session succeed although no timer
of 0 ms fires" got an empty page, and many later tests of its file timed out in their nonce exchange.

**Cause.** The test was wrong. It holds a read's request while it makes another read and a write, and then mocks `setTimeout`. If those
outlasted the hedge delay, the hedge rightly answered from before the write. The test then ended before it had installed the mock, so
nothing removed it.

**Fix.** The test's client has `maxAttempts: 1`, so only the held request can answer.

**Test.** With a delay of 1 s added before the write, the old test fails and the new one passes. The new one still fails if
`waitForNextTask` uses a timer.
