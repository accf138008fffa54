# An import waited silently for a blocked deletion

**Found by** an independent test of `import`, as a lead.

**Cause.** The wait for an account's deletion has no time limit, and only `account delete` said what it was waiting for.

**Fix.** After 5 s, `import` prints the same notice, which points to `proofjoin status`. It still waits, because later lines may depend on the deletion. That costs nothing.

**Test.** `TestImportSaysThatItWaitsForADeletion`.
