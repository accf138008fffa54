# One deletion on data of the first version had no bound

**Found by** the fault check, and documented as a limit: [271 MB stopped certificates for 4.2 s](../work-limit.md#deletions), and an old schema allowed 17 GB. Any
account could prepare such a deletion, and a block that exhausts a replica's memory does so again in each replay.

**Cause.** One deletion in each block, and the single item of a step, were exempt from the work limit, so that nobody could prevent a removal.

**Fix.** Under rules version 3, a deletion above 128 MiB is `too_expensive`, and a step of the deletion of accounts is omitted if one document takes it above 144 MiB. The cause
always has a bounded remedy. The job that follows an upgrade rewrites the old array entries. A schema above the bound needs a lower `pin_limit`, and the old pins stop
being maintained in the block after that change. Schemas and data of later versions cannot reach the limit.

**Cost.** Until then, that document cannot be removed, and if it belongs to a deleted account, [that deletion waits](blocked-deletion-stopped-the-others.md).
One item of the migration job or of a schema change still has no limit; no ordinary write starts those.

**Test.** `TestDeletionAboveTheLimitWaitsForASchemaChange`.

An independent test of the fix reached such a document through `finish_deletions`, whose single item had no limit: 659 to 687 MiB with `memory` at 256 MiB. That step now
waits too: `TestNewOwnerFieldWaitsAtADeletionAboveTheLimit`.
