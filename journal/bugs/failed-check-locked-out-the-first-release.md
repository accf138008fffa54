# A failed check kept the first release from restarting

**Found by** an independent test of the upgrade. `check` on running replicas of cc41a0b failed, and all four then exited at their next start.

**Cause.** It [raised the version of `members.json`](interrupted-check-admitted-an-old-binary.md) once it held `lock.pid`. cc41a0b uses Pebble's `LOCK`, which only the migration tried.

**Fix.** `store.Open` tries that lock first, if the file exists. In the independent test's script, no replica exits now.

**Test.** `TestOpenChangesNothingWhileTheFirstReleaseRuns`.

**Cost.** One `stat` at each open.
