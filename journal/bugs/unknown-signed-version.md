# An unknown version of `data/signed` was looped on, or overwritten

**Found by** an independent test of upgrades and rollbacks.

**Symptom.** With version 99 and valid checksums, `serve` restarted once a second instead of exiting. If the record was also longer, it called the file corrupt, overwrote it and served.

**Cause.** The error had no sentinel for `isUnknownFormat`. The checksum was read at version 1's offset before the version was looked at.

**Fix.** Package `slotfile` now holds this file's layout, which the log's end file shares. A slot with another version byte is of an unknown version if any prefix of it ends in a valid checksum, and `serve` then exits.
Trusting the version byte alone was rejected: one flipped bit would stop the replica for good. A random slot passes for an unknown version about once in a million (4,084 lengths in 2^32).

A log segment's version is inside its first frame, so later formats must keep that frame. `record.go` says so.

**Tests.** `TestUnknownVersionIsRefusedAtAnyRecordLength`, and `TestUnknownVersionOfTheSignedRecordEndsTheReplica` in tests/operations.

**Cost.** None. The format is unchanged.
