# A superseded write applied after a restore

**Found by** an independent test as a lead, and reproduced by a developer on real processes.

**Symptom.** A write that expired in 55 s superseded one that expired in 85 s. After a restore with [its whole wait](rejected-write-applies-after-a-restore.md), a replay of the second applied.
Both were built without an SDK, which never chooses such an expiry.

**Cause.** The wait assumes that a write with a result expires within 60 s of its block. A superseded write could expire 60 s after its successor, so within 120 s.

**Fix.** Under rules version 3, the limit of 60 s also covers the expiries that a write names. It stays pending until they are within it. In the same run, the successor
applied after 32 s, and the replay ended as `expired`.

Storing no result for the distant write would let it execute after its successor. A wait of 122.5 s would add a minute to every restore.

**No bug.** A write that expires in 125 s and that nothing supersedes was `pending` before the restore, and applied after it. That is its only execution.

**Test.** `TestNoResultIsStoredForAnExpiryBeyondTheLifetime`.

**Cost.** That successor's delay. A cluster that stopped while it ran an earlier release can still have such a result, for 120 s from its stop.
