# A snapshot that retried until its timeout after a change of voters

**Found by** an independent test of the Go client. `AtHeight` of a height before a `member remove` took 10 s and failed with `ErrStaleRoot`, whose
remedies cannot work.

**Cause.** The client rightly refuses a certificate of retired voters. It took that for a lagging replica, and asked again.

**Fix.** In a snapshot's read it counts as a refusal with `ErrNotRetained`. The certificate's epoch is unverified, so a majority of the endpoints
must agree. A snapshot that already has its header continues as before. Accepting the old certificate was rejected: retired keys can sign any
state at any height.

**Test.** `TestSnapshotOfAnEarlierEpochIsNotRetained`.
