# A command that waited for a FIFO ignored the first SIGINT

**Found by** an independent test of `import`, as a lead.

**Cause.** The first signal only cancels the command's context, and opening a FIFO blocks until it has a writer. `cluster init --import` did the same, and so did
the commands that read a whole input, which may be standard input.

**Fix.** They open or read it on another goroutine, which an interrupt abandons. That costs nothing. A FIFO in place of a key, a `cluster.json`, a `--schema` or a backup still takes two signals.

**Test.** `TestInterruptEndsTheWaitForTheWriterOfAFIFO`.
