# A FIFO in place of a key or `cluster.json` took two signals to interrupt

**Found by** the review of [an earlier fix](fifo-without-a-writer-ignored-an-interrupt.md).

**Symptom.** The command ignored the first SIGINT or SIGTERM while the FIFO had no writer.

**Cause.** That fix wrapped three calls. Keys, `cluster.json`, schemas, certificates and backups are opened elsewhere, partly by SDK functions without a context.

**Fix.** The wrapper moved into `configfile`, which reads all of those but a backup, and the first signal ends its waits. Opening with `O_NONBLOCK` was rejected: it reads a FIFO as empty if its writer comes second.

**Test.** `TestInterruptEndsTheWaitForTheWriterOfAFIFO`.
