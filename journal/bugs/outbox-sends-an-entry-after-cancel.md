# The outbox sent an entry after Cancel

**Found by** an independent test.

**Symptom.** An entry that was canceled while an offline `Flush` retried was signed and applied when the network returned.

**Cause.** `Flush` read the flag only when it loaded its entries. Its request was also repeated for 10 s, even after `Flush` had ended.

**Fix.** One context covers an attempt from the loading of its entries to its last request, and `Cancel` of one of those entries ends it. A second look at the flags would have missed the repeated request.

**Cost.** The other entries of that attempt are signed again.

**Test.** `TestCancelStopsTheAttemptsOfARunningFlush`, `TestEntryThatIsCanceledDuringASignatureIsNotSent`.
