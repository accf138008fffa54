# Closing the storage just after a query lost the save of its page

**Found by** a reading of the code in an independent test.

**Symptom.** After a restart, `Cached` could return an older page than the last one delivered.

**Cause.** [The save of an overtaken read's second answer](stored-session-delivered-an-overtaken-answer.md) outlasts its query. Every later use of the storage follows it, but `Close` did not.

**Fix.** The `Close` of a directory storage takes the same lock as those uses, also in the mobile binding.
Taking it for an app's own storage too deadlocked `TestCloseHidesNoOutcome`, whose storage closes the session inside `Save`.

**Cost.** It waits for up to two syncs. An app's own storage can still lose that save, as a kill does.

**Tests.** `TestCloseWaitsForAChangeInProgress`, and `TestSessionChangesAndClosesADirectoryUnderItsLock` in the mobile binding.
