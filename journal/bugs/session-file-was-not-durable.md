# A session file did not survive a power loss

**Found by** an independent test of the operator's tools, as a lead from reading the code. After a power loss, the file was missing or older, so the session's height could decrease.

**Cause.** Its directory was not synced after the rename. An import's checkpoint, which must hold a batch before it is sent, had the same gap.

**Fix.** Both sync the directory. A lost update of `--position-file` only repeats changes, as a kill does.

**Cost.** One more sync for each save.

**Test.** `TestBackupAndKeysSurviveAPowerLoss` covers the session file, and no test covers the checkpoint.
