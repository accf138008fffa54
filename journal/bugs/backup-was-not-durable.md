# A reported backup was missing after a power loss

**Found by** an independent test of the operator's tools.

**Symptom.** One second after "Wrote and verified", a copy of the ext4 image had only the hidden temporary file.

**Cause.** The file was synced, but not its directory after the rename. Keys, `members.json`, `replica.json` and `cluster.json` had the same gap.

**Fix.** Each of them syncs its directory.

**Test.** `TestBackupAndKeysSurviveAPowerLoss`, which needs the privilege to mount an image.
