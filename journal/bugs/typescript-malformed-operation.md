# TypeScript: a malformed operation failed the writes of other sessions

**Found by** an independent test of the clients.

**Symptom.** `{ kind: "delete", owner: "bob" }` was sent, and every write of its request ended as `unknown_outcome`.

**Cause.** The kind byte came from `kind`, and the encoding from the presence of `collection`.

**Fix.** A mismatch is an `invalid_request`.

**Test.** "an operation whose keys do not match its kind is not sent" in cluster.test.ts.
