# The retention deleted recent states

**Found by** an independent test.

**Symptom.** With a retention of 20 s, a snapshot deleted a state that was 1 s old.

**Cause.** `Prune` deleted each snapshot that was older than the retention, including the base of the blocks that reached into it.

**Fix.** A snapshot expires with the last state of its [span](../archive-coverage.md).

**Cost.** An archive with blocks keeps up to one more snapshot and its blocks. A taken-down document therefore stays for up to one more interval between snapshots.

**Test.** `TestPruningKeepsEachStateOfTheRetention`.
