# A voter with a slow clock stayed ready

**Found by** an independent test of the core with wrong clocks.

**Symptom.** With its clock set back by an hour, a voter stored and signed nothing, yet reported `serving`, a root age of -3,589 s and `/ready` 200.
`member remove` of another voter counted it, and left a quorum that certified nothing.

**Cause.** The root's age came from the replica's own wall clock alone.

**Fix.** The age is the greatest of that, the monotonic time since the root was published, and its distance to the newest certificate. `/ready`, the
metrics and the member commands all use it. A replica that is over 4 s behind the newest certificate reports `catching-up`.

**Test.** `TestReplicaWithASlowClockIsNotReady`.
