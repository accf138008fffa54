# `check` passed a store that the cleaner then found corrupt

**Found by** the `--seed 37` line of docs/promises.md, in two of two runs. `corrupt-state` flipped a bit, and `proofjoin check` passed the replica. Within 30 s its cleaner failed on that bit, and it
replaced its state. `faultcheck` relies on `check` to find unread damage, so it reported an error that no fault explained.

**Cause.** `check` read only the records that the checkpoint refers to. The cleaner reads every record of a segment, and cannot know that one with a wrong checksum is dead.

**Fix.** `check` also scans every segment, with the cleaner's function.

**Cost.** One more sequential read of the state's files.

**Test.** `TestCheckFindsCorruptionOfADeadRecord`.
