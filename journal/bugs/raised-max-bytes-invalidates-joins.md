# Raising `max_bytes` invalidates joins

**Found by** an independent test of schema changes.

**Symptom.** After `max_bytes` of a reference went from 256 to 1,024, every join on it was an invalid request, and the previous schema was refused.
Removing `block_time` likewise fails each put that omits the field.

**Cause.** The planner bounds an operand by its declared size, and `checkRelaxed` allows only one direction.

**Attempt.** A build without the planner's check of the declared size served the independent test's case. Its own client verified the join after the change.
The client of bbfbd88 still failed with "expected at most 512". Both SDKs of both releases plan each query themselves, by the proven schema, and have that check.
So a planner change helps no installed app, and it stays out. A complete one would also need new proof rules for values above 512 bytes, in both SDKs.

**Why it stayed open.** Only a schema that never has such a field keeps installed apps working.

| Option | Obstacle |
|---|---|
| Refuse a raise above 512, or the removal of `block_time` | bbfbd88 documents both as allowed, and most strings are not operands |
| Refuse a raise only for operands | The cluster does not know them: a join needs no `references`, as the test shows |
| Accept the previous file | Stored values may already violate it. That needs a new scan task, which is a feature, and apps would still fail until it ends |

**Fix.** The need for new proof rules was a wrong guess. An indexed string has at most 511 bytes, so it compares with the first 512 bytes of an operand as it does with the whole, for every operator.
Both SDKs and the prover truncate the operand, and the check of the declared size is gone. Apps with an earlier SDK still have it. A pinned field was never affected, because its key limits it.

**Tests.** `TestJoinSurvivesARaisedMaxBytes`, and the vectors in `long_operands.json`, whose generator compares each operator with a filter of all rows.
