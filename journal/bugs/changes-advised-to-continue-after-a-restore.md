# After a restore, the change stream's error advised a follower to continue

**Found by** an independent test of 39b53940.

**Symptom.** The error had the text for pruning, "to accept the gap, continue at". A follower that did so kept the writes that the restore had undone.

**Cause.** Both causes shared one text. Go had the restore's height only in a field, and TypeScript did not read it.

**Fix.** In both SDKs, and so in `changes`, the error of a position before the restore says so, has a flag for it, and advises a new copy.

**Test.** `TestRestoreKeepsInstalledClientsWorking`, and `restore.test.ts`.
