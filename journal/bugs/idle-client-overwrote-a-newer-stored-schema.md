# An idle client overwrote a storage's newer schema with its older proven one

**Found by** an independent test of [the fix for a second storage](second-storage-lost-its-schema.md). 39b53940 has it too.

**Symptom.** After `OpenSession` by a client that had not read since a schema change, `Cached` failed until a read reached the cluster.

**Cause.** A session preferred any proven schema, whatever its height.

**Fix.** It keeps its storage's schema until the client's is proven at or above the height of the stored session, as each read of that session does. The client's newest certificate
would not do, because opening the session loads the stored one. TypeScript has no storage.

**Test.** `TestIdleClientKeepsTheNewerSchemaOfAStorage`.
