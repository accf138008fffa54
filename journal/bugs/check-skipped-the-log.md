# `check` passed a replica with a damaged log

**Found by** an independent test. The docs were first narrowed from "verifies a stopped replica" to its state.

**Symptom.** `check` exited with 0 for a replica whose log `serve` would discard. After a crash, the writes since the last checkpoint are only there.

**Cause.** The command did not read the log.

**Fix.** `raftlog.Verify` runs the code of `Open` without its writes. `Open` itself starts a segment and rewrites the end file, and the log has no lock of its own.
A missing log is reported and is no failure, because a replica can rejoin without one.

**Tests.** `TestCheckFindsCorruptionOfTheLog`. The tests of damage, torn writes and crashes in `raftlog` also call `Verify`, on a file system that refuses writes.

**Cost.** One read of the log. Not measured.
