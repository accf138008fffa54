# A kill during a purge disabled the parity of a write

**Found by** an independent test. No release has it, because 39b53940 has no parity.

**Symptom.** A sole voter was killed while it zeroed 12 records of one stripe. One flipped bit in a live record of that stripe then lost its documents.

**Cause.** Zeroing changes the data and the parity in place. In between, each changed sector counts as lost, and the parity restores only 10.

**Fix.** The list of the records and their new parity frames are first synced to a file beside the segment. The next start applies that again. If a write fails, a restoration reads the segment as if all had succeeded.
The file has no byte of the erased records, and is removed before its segment's number is used again.

| Rejected option | Obstacle |
|---|---|
| Change a few shards between two updates of the parity | A crash still costs that part of the 10 sectors, and a torn parity frame all of it |
| Always copy the segment | A purge of one document would rewrite up to 256 MB for each copy |

**Cost.** Two more syncs, and one more write of the changed parity, for each segment that a purge zeroes.

**Tests.** `TestParitySurvivesAnInterruptedZeroing` and `TestZeroIntentSparesALaterSegmentWithTheSameNumber`.
