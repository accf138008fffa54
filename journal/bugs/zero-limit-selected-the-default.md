# A limit of 0 meant no limit, or the default

**Found by** an independent test of 39b53940.

**Symptom.** `max_stored_bytes: 0` removed the quota. So did `max_operations`, and `max_bytes`, `max_items`, `period_seconds`, `retention_seconds` and `max_changes` took their defaults. In `replica.json`, `"log_retention": "0s"` kept 90 minutes.

**Cause.** The decoded structs use 0 for an omitted key.

**Fix.** Each is an error that names its line. For a schema, that holds in `cluster init`, in a plan and from rules version 5, but not for the schema that an app expects, or in an older log.

**Cost.** A file with such a 0 must lose that key.

**Test.** `TestLimitOfZeroIsRefusedFromRulesVersion5` and `TestLoadOfEditedFiles`.
