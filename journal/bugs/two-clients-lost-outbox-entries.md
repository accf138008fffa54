# Two clients on one storage lost entries of the outbox

**Found by** a review of the outbox, before its release.

**Symptom.** Two Go clients enqueued 80 entries in one storage. Each call succeeded, but only 69 entries existed, and three outcomes came twice. Only the docs forbade that use.

**Cause.** `Enqueue` reads the head, saves the entry under the next number, and saves the head. The mutex around that belonged to the client. Only package `mobile` locked a directory.

**Fix.** The mutex and the semaphore of `Flush` belong to the storage's value, so all clients of a process share them. The directory's lock moved from `mobile` into the Go SDK, and refuses a second handle in any process.

**Rejected.** A record that names the storage's owner would also cover two handles of an app's own storage. Without a compare-and-set it only narrows the race, and opening a session would fail on a full disk.
So such a storage must lock its own data, as it must make its own `Save` atomic.

**Tests.** `TestConcurrentSessionsAndClientsShareOneOutbox` and `TestDirectoryStorageIsOpenOnlyOnce`.
