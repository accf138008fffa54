# `ListUnresolved` omitted an applied write whose outcome no call had returned

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** After a restart, a stored session did not list an applied write, if the app had not yet called `Wait`, or if the storage had failed at the result, so that `Wait` had returned an unknown outcome.

**Cause.** A submission counted as awaited from its start. And the record was removed before the save, whose failure did not restore it.

**Fix.** A submission is awaited only while a `Wait` runs, and a failed save restores the record.
TypeScript dropped an aborted write when its result arrived. It now drops a write only when a call returns its outcome.

**Cost.** The record of a write that is never awaited stays, [up to 64 of them](unawaited-writes-slowed-a-stored-session.md). A `Wait` after the result saves the session once more.
Two tests relied on such a record's removal: one now waits for its writes, and the other for two blocks.

**Tests.** `TestAppliedWriteStaysUnresolvedUntilACallReturnsItsOutcome`, and "an aborted write stays unresolved…" in cluster.test.ts.
