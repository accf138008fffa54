# Closing a mobile session reported a sent write as canceled

**Found by** a review of package `mobile`, before its release.

**Symptom.** After `Close`, a `write` that had been handed to the client failed with `canceled` and no write id. So did an `enqueue` whose entry was stored. Any error but `unknown_outcome` or
`storage_failed` means that nothing took effect, so an app that tries again in its next session writes twice.

**Cause.** `Next` answered its listener as soon as the call's context ended, and the method's result was dropped.

**Fix.** `Close` only cancels the context. A call keeps its result until `Cancel` has freed it and each earlier `Next` has its answer. Calls that write nothing still end with `canceled`.

**Test.** `TestCloseHidesNoOutcome`.
