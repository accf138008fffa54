# `account set-roles` accepted a misspelled role

**Found by** an independent test of 39b53940.

**Symptom.** `set-roles ada moderater` succeeded, and left the account without a role that grants anything. `create --role` did the same.

**Cause.** A role is any name.

**Fix.** Both commands refuse a role that is neither built in nor in the schema. The cluster and the SDKs still accept any name, because a program may grant a role before the schema change that uses it.

**Cost.** One more read.

**Test.** The account test of `tests/cli/commands_test.go`.
