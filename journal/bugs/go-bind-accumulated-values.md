# `Bind` kept every earlier value of a parameter

**Found by** an independent test of the clients.

**Symptom.** `proofjoin query` with 257 `--param` flags of one list failed with "parameter count is 257".

**Cause.** `Query.Bind` appended, and the command binds each prefix of the list.

**Fix.** It replaces the value, as in TypeScript.

**Test.** `TestBindReplacesAParameterInItsCopyOnly`.
