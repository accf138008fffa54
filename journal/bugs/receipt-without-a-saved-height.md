# A receipt whose height was not saved

**Found by** an independent test of [session-lock-timeout.md](session-lock-timeout.md). While another process held `FILE.lock`, `put --session FILE`
printed a receipt at height 4. The next `query --session FILE` accepted height 3, without the document.

**Cause.** `finishWrite` ignored an error of the save, so as not to hide the outcome. The lock's timeout made that error reachable without a disk fault.

**Fix.** An outcome whose height cannot be saved is reported as unknown, with the write's id and the cause. The command then resolves the write, which
repeats the save. The TypeScript SDK has no shared sessions.

**Cost.** A command can fail although its write applied. `proofjoin resolve` prints the receipt once the file is writable, within the retention of results.

**Test.** `TestReceiptWhoseHeightCannotBeSavedIsNotDelivered`.
