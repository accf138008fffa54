# The mobile package refused an increment

**Found by** an independent review. React Native's `write` and `enqueue` take the TypeScript SDK's `Operation`, so an `increment` compiled, and then failed as an unknown kind. Kotlin and Swift had no constructor for it.

**Cause.** The operation and package `mobile` were written at the same time.

**Fix.** The package and both layers have the operation.

**Test.** `TestIncrementAddsExactly`.
