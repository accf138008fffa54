# One failed sync discarded a migrated state

**Found by** an independent test of the upgrade. The directory's sync after the rename of the migrated manifest failed once, and the next start moved the state aside as corrupt.

**Cause.** `RemoveUncommitted` took a failed commit for one without effect, and removed the segments that the new manifest listed.

**Fix.** It also keeps what the manifest on disk lists. The bulk loader shares that function. `Open` now syncs the directory before it or the migration removes the files of an earlier manifest; no test covers that order.

**Test.** `TestMigrationSurvivesAnyFailedSync`.
