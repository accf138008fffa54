# Two traps in a third rules version

**Found by** an independent design review, by reading.

A block of an unknown rules version was treated as malformed, and so executed as an empty block: an older binary would replay a newer log to other roots. `serve` now
exits and names the version, as for an unknown file format. A faulty leader can stop the replicas that way; it could already halt the cluster. The released binaries
keep the mistake, so they must refuse a newer directory by other means. Test: `TestBlockOfAnUnknownRulesVersionStopsTheReplica`.

The migration from version 1 ran at every rise of the version, so the rise to 3 would have scanned each collection with pins in an array index again. It now runs only
on leaving version 1. Test: `TestOnlyLeavingRulesVersion1StartsItsMigration`.

`TestRulesVersion2GivesTheRootsOfItsRelease` holds 16 histories of writes, schema changes and account deletions to the roots and the work that bbfbd88 computes.
I recorded them before the first change, and ran the final test on a checkout of bbfbd88 again.
