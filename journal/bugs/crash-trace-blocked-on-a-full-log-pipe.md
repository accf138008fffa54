# A crashed replica hung if its log pipe was full

**Found by** reading the manual, which stated it as a limit.

**Symptom.** After a panic or SIGABRT the process neither served nor exited, so nothing restarted it.

**Cause.** The runtime writes the trace to descriptor 2, past the log's queue, and waits.

**Fix.** `serve` and `cluster up` keep a blocking copy of that descriptor for the queue, and make descriptor 2 non-blocking. The runtime ignores a failed write.
A pipe or a terminal is opened again for that, because the flag would otherwise reach other processes that share it. A socket, as under systemd, gets the flag itself.

`debug.SetCrashOutput` only adds a second output. A file in place of descriptor 2 would keep the trace out of the log.

**Cost.** A trace is cut where the pipe is full. It is Linux only, and a pipe that the replica's user may not open stays blocking.

**Test.** `TestCrashEndsTheReplicaThoughItsLogIsFull` and `TestTraceOfACrashReachesTheReaderOfThePipe`.
