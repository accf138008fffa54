# Queued Go reads starve beside free request slots

**Found by** an independent test of the SDKs' fixes. bbfbd88 has it too.

**Symptom.** One endpoint 100 ms away served 300 reads/s on 30 of 64 slots. Of 500 more reads that started at once, 161 and 175 failed as `overloaded` after 10 s.

**Cause.** A read that has queued for 1 s gets a slot only while at most a quarter are in use. That [keeps the backlog of an overload from delaying new calls](client-failover.md), but the client cannot tell an overload from a long round trip.

**Open.** No fix has been tried. A change of that rule needs the fault check's `overload` runs.

**Test.** `TestKnownIssueQueuedReadsStarveBesideFreeSlots`.
