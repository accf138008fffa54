# A damaged entry after a lost response made the outbox apply intact entries twice

**Found by** an independent test of the clients. At 39b53940 a damaged entry blocked the outbox.

**Symptom.** A request with three entries applied, its response was lost, and one bit of the first entry's record flipped. `Flush` reported `ErrOutboxDiverged`, and after `Restart` the other two applied again.

**Cause.** The digest of a position covers each earlier entry, and only the entries had what it takes to compute it.

**Fix.** The head records the digests of a request before that is sent. A damaged entry that had applied is reported as applied, with an empty label.

**Cost.** One more save for each request. The SDK of 39b53940 records no digests, so an entry that only it has sent can still have this effect.

**Test.** `TestEntryThatIsDamagedAfterItsAttemptCausesNoDivergence`, and `TestKnownIssueEntryThatIsDamagedAfterAnAttemptOfRelease39b53940Diverges` for the open part.
