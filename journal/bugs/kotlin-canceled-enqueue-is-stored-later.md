# A canceled enqueue was stored later

**Found by** an independent test.

**Symptom.** `listPending` was empty after the cancellation, so the app enqueued again. Both entries appeared 8 s later.

**Cause.** `enqueue` waited behind an offline `write` without looking at its context, and `list_pending` did not wait for it.

**Fix.** The wait ends with the call, and then stores nothing. `enqueue` has its own order, and each other method of an outbox follows the earlier calls of `enqueue`. That is in package `mobile`, and so holds for all three layers.

**Cost.** `list_pending` waits for an earlier `enqueue` that has to read the schema.

**Test.** `TestCanceledEnqueueIsNotStoredLater`.
