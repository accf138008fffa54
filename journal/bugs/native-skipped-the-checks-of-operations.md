# `proofjoin/native` applied operations that the TypeScript SDK refuses

**Found by** an independent test of the clients. 39b53940 has it too.

**Symptom.** An inherited `if: "absent"` overwrote a document, `recoveryKey: undefined` removed the recovery key, `{ $json: "null" }` removed a field, and a number beyond 2^53 was stored rounded.

**Cause.** The entry point encoded the app's object as JSON, which drops inherited members, `undefined`, functions and symbols. [The checks of operations](javascript-ignored-unknown-keys.md) ran only in the other entry point.

**Fix.** Both call `copyOperation`. The native one has no schema, so it also refuses an unsafe number, a function and a symbol in any field. Package `mobile` refuses the JSON text `null`, also for Kotlin and Swift.

**Cost.** An app that relied on one of those inputs gets `invalid_request`.

**Test.** "an operation that JSON would change is refused…" in native.test.ts.
