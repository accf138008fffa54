# A wait for a schema change failed for a superseded change

**Found by** an independent test of [the fix for a lost receipt](schema-wait-ignored-a-write-without-a-receipt.md), which caused it. No release had it.

**Symptom.** A `set_schema` that added `unique` was lost, and the session sent the original schema again. Its wait reported a failed uniqueness check, although the first write was proven `superseded`.

**Cause.** At the second receipt, both SDKs counted the first write as possibly applied, and ignored its later result.

**Fix.** That write stays pending, with only the unique indexes that no later receipt has withdrawn or repeated. The wait resolves it, and requires those only if it was applied or its result is no longer retained.

**Cost.** One more lookup. If nothing resolves the write until two minutes after its expiry, the wait still fails once.

**Tests.** `TestSchemaWaitIgnoresASupersededChange`, and "a wait for a schema change resolves…" in cluster.test.ts.
