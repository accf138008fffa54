# An error of accept ended the replica

**Found by** an independent test, from reading. It was not reproduced on a real kernel.

**Cause.** The client listener repeated `accept` only after `EMFILE` and `ENFILE`, and the admin listener only after what `net/http` calls temporary. Linux also returns `ENOBUFS`, `ENOMEM`
and the pending network errors of the new connection. Each of those stopped the process.

**Fix.** Both listeners repeat `accept` after any error until they are closed, as that of the peers did, and log one warning a minute.

**Cost.** None.

**Test.** `TestAcceptFailsOnlyAfterClose`.
