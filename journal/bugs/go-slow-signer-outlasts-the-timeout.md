# A slow signer held calls beyond their timeout

**Found by** an independent test.

**Symptom.** With a timeout of 2 s and a signer that took 8 s, its write and the session's next one both failed after 8 s.

**Cause.** The signer ran on the caller's goroutine, under a mutex whose wait could not be canceled.

**Fix.** An external signer runs on its own goroutine, and a late signature is discarded. The wait for an earlier write's signature ends with the context. `Flush` waits for a signer for at most the write's lifetime.

**Cost.** Two more allocations for a write on a new session, of 55 in a simulated cluster. Its CPU time was 123 to 136 µs before and 126 to 134 µs after, in three alternating runs. A signer can be called while its earlier call still runs.

**Test.** `TestSignerThatNeverAnswersHoldsNoCallBeyondItsTimeout`.
