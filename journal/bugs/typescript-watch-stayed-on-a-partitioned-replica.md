# TypeScript: a watch stayed on a partitioned replica

**Found by** an independent test of the clients.

**Symptom.** With a bound of 60 s, `watchFeed` and `followChanges` delivered a post 55 s after its receipt.

**Cause.** Only the waits left the replica. The reads stayed, because its old root was within the bound.

**Fix.** If a read has not advanced, the next one prefers the endpoint that answered the wait. The same script now takes 2.9 s.

`waitForAccountDeletion` and `waitForSchemaChange` had the same fault, because they polled without waits. They now wait as a watch does, so a lying replica can delay them by `maxWaitMs`.

**Test.** "a watch leaves a replica whose root does not advance…" and "the waits for a deletion and for a schema change…" in cluster.test.ts.
