# Adding or removing `unique` changes the type of a result

**Found by** an independent test of the clients across schema changes. **It is open.**

**Symptom.** An installed TypeScript app got a row in place of a list after an index became unique, and a list in place of null after the reverse.

**Cause.** The specification makes a node single if its equalities cover a unique index, and each SDK reads that from the current schema.

**Why it stays.** The rows are right, and both types are released behaviour. Installed SDKs cannot change. Refusing the change would remove a released feature, and
a template key that fixes the type is a new one, which would not help installed apps either. docs/schema-changes.md has the safe way, a second index.

**Test.** `TestKnownIssueUniqueChangesTheTypeOfAResult`.

**Later.** [A query now determines its order and result type](../query-order-and-type.md), which replaced what this report leaves open.
