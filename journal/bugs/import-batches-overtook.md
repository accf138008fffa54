# Batches of a valid import overtook each other

**Found by** an independent test of resource limits and imports.

**Symptom.** Line 1,000 released a unique value and line 1,001, in the next batch, took it. Up to 10% of such imports failed with `unique_violation`.

**Cause.** Batches waited for each other only for a shared primary key, a tombstone or a running deletion. An account with the deletion
`done` could overtake its documents likewise, and an expired batch was sent again after later ones.

**Fix.** A batch with a document of a collection that has a unique index, or with any deleted account, is sent only when no other is in
flight. Comparing values cannot work, because the released value is in the stored document. Retrying a rejected batch would let later
ones apply before it, and name the wrong line for a real duplicate.

**Cost.** Such collections import one batch of up to 1,000 documents for each round trip, not 16. The bundled schema has no unique index.

**Test.** `TestImportAppliesEachLineOnceUnderRandomFaults`, since [positions](../import-position.md) order the batches.
