# A full disk left files that failed every repetition of a command

**Found by** an independent test of the operator's tools. After a full disk, `member add` said that `replica.key` exists, and `account create --out` could not parse its key file.

**Cause.** Nothing derived a missing `identity.json` from the key, and a failed write left an empty file.

**Fix.** `CreateKeys` completes such a directory, and `createFile` removes the file that it could not write. A kill between that file's creation and its write can still leave it empty.

**Test.** `TestCommandsThatCreateKeysCanBeRepeatedAfterAFullDisk`.
