# `check` called an empty log directory intact

**Found by** an independent test of [the verification of the log](check-skipped-the-log.md).

**Symptom.** After `rm data/log/*`, the command printed that every synced record is present.

**Cause.** It tested only whether the directory exists, and a log without files is a valid new one.

**Fix.** An empty directory is reported like a missing one.

**Test.** `TestCheckFindsCorruptionOfTheLog`. The finder's script passes.
