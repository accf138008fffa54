# TypeScript: one session's malformed key failed the writes of others

**Found by** an independent test of the TypeScript SDK. A `Key` whose `publicKey` was not that of its seed gave an unknown outcome to another session's write.

**Cause.** The writes of all sessions share a request, and a replica refuses the whole request for one invalid signature.

**Fix.** `copyKey` derives the public key, and a mismatch is an `invalid_request` of that write alone.

**Test.** "a key with a wrong public key fails its own write, and no other of the batch" in cluster.test.ts.

**Cost.** One scalar multiplication for the first write of each `Key` object.
