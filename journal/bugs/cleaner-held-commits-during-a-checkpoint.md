# The cleaner held all commits for 5 to 7 s during a checkpoint

**Found by** an independent test with a disk of 125 MB/s and 400 overwrites of 36 KB a second.

**Symptom.** With no fault and no overload, no height was certified for 4.9 to 6.0 s, and about 500 writes failed.

**Cause.** Commits make records dead at once, but only written bytes woke the cleaner. So a pass started with the next checkpoint, far above
the limit of garbage. It then allowed a fixed amount of other writes. The checkpoint used that up, and commits waited until the whole pass ended.

**Fix.** The garbage of commits also wakes the cleaner. Only that garbage counts against commits, and its allowance grows with each record that the pass copies.
[The options](../cleaner-back-pressure.md).

**Cost.** None measured.

**Tests.** `TestCommitWaitsInProportionToItsGarbage`, `TestGarbageOfCommitsWakesTheCleaner`.
