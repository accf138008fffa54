# A replica depended on the reader of its log

Go ends a process whose write to standard error raises SIGPIPE. A healthy replica logs almost nothing, so the replicas survived the end of their log collector, and died
at the next election, when the quorum was already short of one. With a full pipe, the goroutine that logged blocked instead, and with it every later one.
`cluster up | head -1` had the same fault, and its replicas stop with it.

Both commands now ignore SIGPIPE and write through `logqueue`, which holds 1 MiB. It drops the oldest lines, because the last ones explain an exit. The final error goes through
the same queue, for at most 2 s: printed directly, it would block the exit, and so the restart.

`O_NONBLOCK` on standard error was rejected. It has no effect on files, and changes the pipe or terminal for every process that shares it.

**Open.** The runtime prints a panic itself. It does not wait for the queued lines, and it blocks on a full pipe.

Tests: `TestReplicaServesWhateverHappensToItsLog`, `TestClusterUpOutlivesTheReaderOfItsOutput`.
