# An interrupted check let the first release open a migrated state

**Found by** an independent test of the upgrade. `check` lost its disk between the migration and the new `members.json`, and cc41a0b then [set the state aside](old-binary-discarded-the-state.md).

**Cause.** `check` raised the version of `members.json` only after the store had opened.

**Fix.** It does so once the store is locked. Doing it before that would mark the directory of a running replica of bbfbd88.

**Test.** `TestMigrationWaitsForOnLock`.
