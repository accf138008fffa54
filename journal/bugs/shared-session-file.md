# A `--session` file whose height fell

**Found by** an independent test of the Go client. `feed --watch` and `put` shared a file. When the watch ended, the file went from height 14 to 5,
and the next `feed` accepted an answer without the acknowledged post.

**Cause.** A command read the file at its start and replaced it at its end, with no lock and no merge. That could also restore a retired signer set
and drop unresolved writes, and a killed command saved nothing.

**Fix.** The session merges with the file, under a lock on `FILE.lock`, before each read and each signing, and saves before it delivers an answer or
a receipt and before it sends a write. The merge takes the greater height and the later signer set. For unresolved writes it compares with the
file as this process last wrote it, because a union would bring back those that another command has resolved.

**Rejected.** A merge only at the end passes the script, but a running watch ignores the other commands' heights, and a killed `put` leaves no
record, so it can overtake the next one. A lock for the whole command would let a watch block every other command.

**Cost.** One synced file replacement for each new height of a command with `--session`, and two for a write. The format is unchanged.

**Tests.** `tests/sdk/shared_session_test.go`, and `tests/cli/session_file_test.go` with the real commands.
