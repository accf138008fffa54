# A slow signer stalled the outbox

**Found by** a review of the outbox, before its release.

**Symptom.** With a signer that takes 5 s, as a biometric prompt can, and 8 or more entries, each `Flush` asked for 8 signatures and then failed as unavailable. No entry was ever applied.

**Cause.** The writes of a request get one expiry, 30 s ahead, and are sent once all are signed.

**Fix.** `Flush` starts no further signature for a request after a tenth of the write lifetime, and sends those that it has. An expiry for each write would not help, because the others depend on the first.

**Test.** `TestOutboxProgressesWithASignerThatWaitsForTheUser`.
