# A wait for a schema change ignored a change whose receipt was lost

**Found by** a review of [the fix for a late wait](late-schema-wait.md).

**Symptom.** A `set_schema` with a unique index had an unknown outcome, but was applied. Its check failed, another change cleared the report, and the session's wait succeeded. So did a wait that overtook the write.

**Cause.** Both SDKs recorded the indexes of a write only at its receipt.

**Fix.** A wait first resolves each `set_schema` that the session has sent. If the result is no longer retained, or a later change of the session has a receipt, the write counts as possibly applied, and the wait requires its unique indexes.
A prepared TypeScript write counts only once it is sent, because a wait would otherwise last until it had expired.

**Cost.** After a write that never arrived, a wait lasts until its expiry, 30 s by default. After one whose outcome stays unknown, it fails once if the index is not unique, even if that write was not applied.

**Tests.** `TestSchemaWaitResolvesAChangeWithoutAReceipt`, `TestSchemaWaitLastsUntilAWithheldChangeExecutesOrExpires`, and "a wait for a schema change resolves…" in cluster.test.ts.
