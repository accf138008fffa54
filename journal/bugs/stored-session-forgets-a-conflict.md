# A stored session forgot a conflict

**Found by** an independent test.

**Symptom.** An app that restarted right after `ErrConflict` read and wrote again.

**Cause.** The evidence was saved only by the session's next call.

**Fix.** All requests pass through `Client.call`. Before that returns an error, each stored or shared session of the client saves a new conflict. So it does not matter whether a read, a receipt, a background task or another session found it.

**Cost.** None without a conflict.

**Test.** `TestStoredSessionKeepsAConflictAcrossARestart`.
