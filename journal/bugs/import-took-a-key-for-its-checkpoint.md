# An import deleted the key file that was given as its checkpoint

**Found by** an independent test of the operator's tools. `import --checkpoint admin.key` overwrote the key, deleted the file at its end, and exited with 0.

**Cause.** Any JSON object with `"version": 1` decoded as an empty checkpoint.

**Fix.** A checkpoint must have the key `session`, which every release writes. `--session` and `--position-file` already refused other files.

**Test.** `TestImportRefusesAnotherFileAsItsCheckpoint`.
