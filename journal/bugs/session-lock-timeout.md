# A suspended command that blocked its session file

**Found by** an independent test of [shared-session-file.md](shared-session-file.md). A watch that was suspended while it held `FILE.lock` made
other commands hang, beyond `--timeout` and the first SIGINT.

**Cause.** The wait for the lock was a blocking system call.

**Fix.** A command polls the lock until `--timeout`, and then fails with an error that names it. After a signal it waits for at most 1 s, so that
a command that ends can still save beside others.

**Test.** `TestCommandTimesOutOnTheLockOfASuspendedCommand`.
