# One lost leaf kept every taken-down text on disk

**Found by** a review of the purge's errors.

**Symptom.** With a damaged leaf that neither a peer nor parity restored, each purge of its tree failed before it had erased anything.

**Cause.** The repairer selects a damaged segment, and a purge first cleans the selected ones. That one never became empty.

**Fix.** A purge searches such a segment, and zeroes its matches one stripe at a time. It succeeds unless a match is the lost leaf itself, or is in a stripe or a segment whose parity or footer is damaged. It then erases all others first, and fails.
A failed purge now rewrites the index, so the pause after one doubled up to `purge_interval`, which [was undone](failed-purge-waited-for-hours.md).

Zeroing all of the segment but the lost record was rejected. Sectors can become readable again, and that parity may be the only copy of the leaf.

**Test.** `TestPurgeErasesBesideALostLeaf`.
