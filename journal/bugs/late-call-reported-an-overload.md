# A call that began after its deadline reported an overload

**Found by** `TestWriteWithoutAQuorumHasOneFinalOutcome`, which failed once on a loaded machine with "each endpoint has its limit of 64 requests in flight".

**Cause.** A read with a bound of 1 s first waits that long for a nonce exchange. If the process then stalls until the deadline, the call can begin before the timer of its context has fired.
It sends nothing, and `driver.explain` took every call without a request for one that had waited for a slot. The stall is inferred: no other path gives that error without a full queue.

**Fix.** Only a call that is or was queued reports an overload. This one fails as unreachable with the context's error, like one whose context has already ended. It costs nothing.

**Test.** `TestCallThatBeginsAfterItsDeadlineReportsNoOverload`. The test that found it still needs a process that is not stalled for a whole second.
