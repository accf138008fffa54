# A schema near the size limit stopped every replica

**Found by** an independent test of the state machine. A change that dropped a field and added pins got a receipt. When `build_pins` ended, every
replica failed with `input has 262152 bytes, expected at most 262144`.

**Cause.** Admission bounded the active schema. The public one replaces `"dropped"` by a role and can be larger, but hides the pins until their scan ends.

**Fix.** Rules version 3 also bounds the largest public schema at admission. That helps no change that is already in a log, so under every version a
scan whose next catalog does not compile stays running, at a position above all keys. Writes maintain what it has built, clients keep the last
valid public schema, and `status` shows the task at 100%. Sending the same file explains the size; a smaller one lets the tasks finish. `FinishScan` is a
pure function, so all replicas decide alike, and the old code never committed that block.

The same failure was in the migration from rules version 1, which plans a change for an unfinished backfill. That backfill now waits likewise.

I rejected a larger limit for stored schemas, which every installed client would refuse, and removing the unfinished parts, which changes a schema silently.

**Cost.** Each step of a waiting scan compiles the schema again.

**Tests.** `TestChangeWhosePublicSchemaOutgrowsTheLimitStopsNoBlock` (pins, an embedded count, a rebuilt index) and
`TestBackfillOfRulesVersion1InTheLargestSchemaStopsNoBlock`. Four voters that the released binary had halted applied writes with the new one, and
finished the change after a smaller file.
