# Raising `max_bytes` invalidates joins (open)

**Found by** an independent test of schema changes.

**Symptom.** After `max_bytes` of a reference went from 256 to 1,024, every join on it was an invalid request, and the previous schema was refused.
Removing `block_time` likewise fails each put that omits the field.

**Cause.** The planner bounds an operand by its declared size, and `checkRelaxed` allows only one direction.

**Why it is open.** No fix was built. The planner is in installed apps, tightening a limit needs a new scan task, and the cluster does not know which fields apps join on.

**Test.** `TestKnownIssueRaisedMaxBytesInvalidatesJoins`.
