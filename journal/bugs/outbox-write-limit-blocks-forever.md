# A rejected entry blocked the outbox of an account with a write limit

**Found by** an independent test.

**Symptom.** With a limit of 10 operations a minute, eight entries of which the first was rejected got no outcome in three minutes.

**Cause.** The rejected request used up the limit, so the write that skips the entry failed. Nothing recorded the rejection, and each `Flush` sent the same request.

**Fix.** The rejection is saved in the entry, and the next attempt sends only the skip.

**Cost.** One more save for each rejection.

**Test.** `TestRejectedEntryDoesNotBlockAnAccountWithAWriteLimit`.
