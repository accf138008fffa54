# A running unique check refused every later schema change

**Found by** an independent test of [the fix of the lapsing constraint](unique-lapse.md).

**Symptom.** While an existing index gained `unique`, the same schema file, or one with another optional field, was refused with "would accept duplicates".

**Cause.** An index with a `check_unique` task counted as enforced before the change, and not after it, so it looked like its own lapse.

**Fix.** Such an index continues its own constraint. It still replaces no other index.

**Test.** `TestChangeCanKeepAnIndexWhoseUniqueCheckRuns`.
