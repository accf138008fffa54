# Go calls that misused their arguments

**Found by** a comparison with the TypeScript SDK, after an independent test had found the same kinds of bug there.

| Bug | Fix |
|---|---|
| `Watch` and `FollowChanges` read the caller's slices at each iteration, so a reused slice changed the query. The client kept `ExpectedSchema`. | They encode or copy them before they return. |
| `Submit` with an ended context signed and sent its write, and `Wait` sent it again. | Neither sends. |
| A key whose halves do not match made replicas refuse the other sessions' writes in its batch. | `Submit` refuses it. That costs one derivation of a public key for each write, about as much as its signature. |
| With `PreferVerifiedRoot`, a read of the schema stayed on the old root, and so missed a schema change. | Only queries prefer that root. |

`Submit` already encoded its operations before it returned. `tests/sdk/call_arguments_test.go` has a test for each row.
