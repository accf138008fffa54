# A purge by 39b53940 left a taken-down text in the parity

**Found by** an independent test. It needs a trial of the current binary, and a return to that release.

**Symptom.** The current binary replayed an old log without a quorum, and wrote a checkpoint with parity. 39b53940 opened that, and later zeroed a record, but not its parity. The text could be decoded from that, even after the upgrade.

**Cause.** Only the first block under the new rules made that release refuse a directory.

**Fix.** Each manifest of the current binary has version 5 in place of 3, on which that release exits. Both versions open as the same format.
Writing no parity before the new rules was rejected: a load, a restore, a migration and a sync would have to know the rules before their first record, or stay unprotected.

**Cost.** A replica on which a trial has written a checkpoint returns to 39b53940 only with an empty `data/`.

**Tests.** `TestManifestHasAVersionThatReleasesWithoutParityRefuse`. The directory of that release in tests/operations/testdata/version-4 still opens.
