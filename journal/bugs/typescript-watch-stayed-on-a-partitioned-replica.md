# TypeScript: a watch stayed on a partitioned replica

**Found by** an independent test of the clients.

**Symptom.** With a bound of 60 s, `watchFeed` and `followChanges` delivered a post 55 s after its receipt.

**Cause.** Only the waits left the replica. The reads stayed, because its old root was within the bound.

**Fix.** If a read has not advanced, the next one prefers the endpoint that answered the wait. The same script now takes 2.9 s.

**Open.** `waitForAccountDeletion` and `waitForSchemaChange` poll without waits, so by the code they can still be late by the bound.

**Test.** "a watch leaves a replica whose root does not advance…" in cluster.test.ts.
