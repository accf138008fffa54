# A canceled write that applied was not listed

**Found by** an independent test.

**Symptom.** A Kotlin app canceled a sent write, found `listUnresolved` empty a second later, and wrote its post again. Swift has the same path.

**Cause.** The request went on in the background, and its receipt removed the id although no caller got it.

**Fix.** A write whose `Wait` gave up stays in the session until a later `Wait` or `Resolve` returns its outcome, also across a restart. It supersedes nothing once it has a result.
A coroutine can also be canceled after the binding has delivered the receipt. So a canceled Kotlin call waits for the binding's answer, and the session keeps such a receipt in memory for `listUnresolved` and `resolve`.
Swift returns a delivered receipt in spite of a cancellation, and React Native cannot cancel a write.
An exception with the id would not do, because `withTimeoutOrNull` and `cancel` discard it.

**Cost.** `ListUnresolved` in Go also lists a write that timed out and then got a result, for at least as long as results are retained.

**Test.** `TestWriteWhoseCallerGaveUpStaysUnresolvedUntilACallReturnsItsOutcome`, and Kotlin's "a canceled write is listed until it is resolved, whenever its receipt arrives".
