# Closing the storage just after a query lost the save of its page

**Found by** a reading of the code in an independent test.

**Symptom.** After a restart, `Cached` could return an older page than the last one delivered.

**Cause.** [The save of an overtaken read's second answer](stored-session-delivered-an-overtaken-answer.md) outlasts its query. Every later use of the storage follows it, but `Close` did not.

**Fix.** `DirectoryStorage.Close` and the mobile session's `Close` take the same lock as those uses.

**Cost.** They wait for up to two syncs. A Go app's own storage has no `Close` that the SDK sees, so it can still lose that save, as a kill does.

**Tests.** `TestCloseWaitsForAChangeInProgress` and `TestCloseWaitsForTheSaveOfAPage`.
