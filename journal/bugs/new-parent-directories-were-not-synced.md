# A power loss could remove a new directory with its keys

**Found by** an independent test, on a file system that keeps only what was synced.

**Symptom.** After `cluster init`, `cluster keygen` or `member add` with a `--dir` whose parent did not exist, the image of a power loss lacked the whole directory. A client's storage directory had the same fault.

**Cause.** They created all missing directories, and synced only the parent of the last.

**Fix.** They and the archive share `configfile.CreateDirectory`, which syncs the parent of each directory that it creates.

**Cost.** One sync for each new directory.

**Test.** `TestCommandsSyncEachDirectoryThatTheyCreate`.
