# A page that did not fit took the last free space

**Found by** an independent test.

**Symptom.** With 48 KiB free, one page of 100 KB made every later read and `Enqueue` fail, also after a restart.

**Cause.** The temporary file of a failed save stayed. A page that just fits has the same effect.

**Fix.** A failed save and `Delete` remove the temporary file. If any record but a page cannot be saved, the pages are deleted and the save is repeated. An app's own storage has no error code for a full disk, so any error counts.

**Cost.** Another failure of the storage can empty the cache too.

**Test.** `TestDirectoryStorageLeavesNoTemporaryFile`, `TestPagesThatFillTheStorageAreDeletedForOtherRecords`.
