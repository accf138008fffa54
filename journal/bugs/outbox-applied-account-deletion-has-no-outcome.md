# The outbox of a deleted account stayed blocked

**Found by** an independent test.

**Symptom.** An outbox had applied `DeleteAccount`, and the app's handler failed. Each later `Flush` returned `ErrOutboxBlocked`.

**Cause.** The outcome was not recorded, the deletion erased the position, and `account_deleted` counted as temporary.

**Fix.** The head records proven outcomes before their delivery, which then needs no network. For the other entries `account_deleted` is final, unless the position still shows them applied.
If the response was lost and the position is erased, nothing can tell whether an entry had applied before the deletion. The manual says so.

**Cost.** One more save for each request.

**Test.** `TestOutboxOfADeletedAccountDeliversItsOutcomes`.
