# TypeScript: `BigInt.prototype.toJSON` reordered a restored session's writes

**Found by** an independent test of the clients.

**Symptom.** With that common polyfill, a delayed write of a saved session overwrote a later, acknowledged one.

**Cause.** `save` wrote the targets' hashes as strings, which a restore took for names. A bigint in a query literal or a `json` value went through `toJSON` too.

**Fix.** The SDK ignores `toJSON` of a bigint.

**Test.** "BigInt.prototype.toJSON changes neither a saved session nor a literal" in cluster.test.ts.
