# A killed restore blocked the next one

**Found by** an independent test.

**Symptom.** After a kill or a power loss during the creation of a temporary directory in `data/`, each later `restore` refused that directory as the replica's data.

**Cause.** The lock file got its name only once it was locked, and a directory without that name was never removed.

**Fix.** The remover creates and locks the file too, so every state of a directory is removable. A creator whose new directory is taken that way starts another.

**Cost.** None.

**Test.** `TestTemporaryDirectoryIsRemovedAfterAKillAtAnyStep`, `TestConcurrentTemporaryDirectoriesKeepTheirContent`.
