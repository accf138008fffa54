# A late wait for a schema change missed a failed uniqueness check

**Found by** the author of [the fix for a running wait](schema-wait-missed-a-failed-check.md).

**Symptom.** A session declared a unique index, its check failed, and another change cleared the report. The session's wait started after that, and succeeded.

**Cause.** A wait knew only what it read. Nothing recorded which change it was waiting for.

| Option | Verdict |
|---|---|
| The state retains a report until its index is unique or dropped | Not built. The waits of all unrelated changes would fail, also in released SDKs, and nobody could accept an index without `unique` |
| **The session remembers the unique indexes of its applied `set_schema`** | Chosen |

**Fix.** In both SDKs, the session's next wait requires those indexes. `schema set --wait` uses one Go session. An index is forgotten once a wait or `FetchSchemaChange` has reported it,
or once the session drops it or removes a `unique` that it still had. Sending back a fetched schema, which has already lost `unique`, does not count as that.

**Limit.** A saved session does not have these names. A session that has sent no change waits for the last one, as `status` describes it.

**Cost.** TypeScript reads the declared schema before each `set_schema`, as Go did already. A wait also fails if another admin has meanwhile removed an older constraint that the session's schema declared.

**Tests.** `TestLateSchemaWait...` and `TestSchemaWaitOmits...` in tests/sdk/schema_wait_test.go, and "a late wait for a schema change…" in cluster.test.ts.
