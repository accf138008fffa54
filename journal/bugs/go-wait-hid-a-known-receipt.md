# `PendingWrite.Wait` reported an unknown outcome for a verified receipt

**Found by** a lead of an independent test of the clients.

**Symptom.** With an expired context, `Wait` returned an `UnknownOutcomeError` at random, also after it had returned the receipt.

**Cause.** Both cases of its `select` were ready.

**Fix.** A finished submission takes precedence.

**Test.** `TestWaitWithAnExpiredContextReturnsAKnownReceipt`.
