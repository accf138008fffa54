# A flaky test of a stale voter's backup

**Found by** repeated runs of CI's tests on busy cores. `TestBackupIsRefusedBesideTheLogOfASurvivorWithoutAStateOrCertificates` failed in 2 of 12 runs.

**Cause.** The test was wrong. The survivor without a state still has its log, and the stale voter fetches the missed write from it soon after its start. A backup that came later was
rightly refused for the voter's own log, where the test expects the refusal that names the survivor.

**Fix.** The stale voter's clock is an hour behind, so it accepts no block. The expected refusal is the same.

**Test.** With a delay of 4 s before the backup, the old test fails and the new one passes.
