# TypeScript: a write was sent after its signal had aborted

**Found by** an independent test of the TypeScript SDK. `PreparedWrite.send` with an aborted signal applied the write.

**Cause.** `send` started the request before it looked at the deadline. So did `write` after an asynchronous signature function.

**Fix.** Both check the deadline first. `write` then fails with `unavailable` and records nothing. `send` still throws `UnknownOutcomeError`, because an earlier
`send` may have reached a replica.

**Test.** "a write whose signal aborts before it is sent has no effect" in cluster.test.ts.
