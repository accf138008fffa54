# A flaky test of the write lifetime

**Found by** a run of CI on a clean checkout: `TestWrongClockIsCorrectedByANonceExchange` failed with "the write expires after 31.179102s,
expected about 30s", in 1 to 4 of 100 runs and only for clocks that are fast.

**Cause.** The test was wrong, and the estimate was right. It measured the lifetime from the start of `Write`, and the lifetime starts at the
signing. A client with a fast clock signs after a read that succeeds only once the nonce exchange has ended, and that read retries after a
random backoff. If one retry comes just before the end of the exchange, the next comes up to 0.8 s later. With the lead of one block
(0.2 s), the sum passed the test's 1 s.

**Fix.** The test measures from the return of `Submit`, which in simulated time is the instant of the signing. It now allows 0 to 200 ms,
where it allowed 1 s in either direction.

**Test.** `go test . -run TestWrongClockIsCorrectedByANonceExchange -count 400` passes with the SDK unchanged.
