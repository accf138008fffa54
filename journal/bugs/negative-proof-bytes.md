# `proof_bytes` could be negative

**Found by** a review of the commands.

**Symptom.** `proofjoin query` printed -637,787 for a page of documents with equal bodies.

**Cause.** Both SDKs subtracted every document from the response, which carries equal bodies and common prefixes of keys once.

**Fix.** The value is at least 0, as it already was for Go's change stream. It stays a lower bound for such pages.

**Test.** `TestProofBytesOfEqualBodiesAreNotNegative`.
