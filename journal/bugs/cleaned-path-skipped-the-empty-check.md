# `cluster init --dir ""` skipped its check for an empty directory

**Found by** an independent test of the fix that syncs new directories, which caused it.

**Symptom.** With an empty `--dir`, or one like `absent/../c`, and `--identities`, the command replaced the `members.json` of an existing cluster. Client storage at `""` opened the current directory.
A nested directory below an unreadable one also failed once, and then succeeded.

**Cause.** `CreateDirectory` cleaned the path, so it succeeded although the given one did not exist. The check took that for an empty directory. The sync of a parent needs permission to read it.

**Fix.** The path is created as it was given, and an unreadable parent is not synced.

**Cost.** A directory directly below an unreadable one may not survive a power loss.

**Test.** `TestCreateDirectorySucceedsOnlyIfThePathThenExists`, and `TestCreateDirectorySucceedsInAnUnreadableParent`, which as root changes the user id of its thread.
