# A kill while a key file was created left it empty

**Found by** the review of [an earlier fix](full-disk-left-a-partial-key.md).

**Symptom.** Each repetition of `account create --out` then failed to parse that file.

**Cause.** The file had its name before its content.

**Fix.** It is written and synced under a temporary name, and then linked, which never replaces a file. On a file system without hard links it is created directly, as before.

**Cost.** A kill can leave a hidden temporary file with mode 0600.

**Test.** `TestKeyFileIsWholeOnceItHasItsName`.
