# `check` failed on states that the first version could reach

**Found by** a review of the commands.

**Symptom.** After cc41a0b had imported a document dated 2099, or the tombstone of a stored document, `check` exited 1 as for a damaged disk, without verifying the indexes.
`cluster init --backup` refused the backup, which cannot be edited.

**Cause.** Both applied the rules for new input to a certified state.

**Fix.** Both name each such document with its repair, and continue. The fault check and the write tests still fail on those lines. `export` prints the documents as they are, and
both imports still refuse them by line or key: that file can be edited, and dropping or redating a document would change data silently.

**Cost.** A script that relied on the exit status has to read the output.

**Test.** `TestCheckAndStagingAcceptImportsOfTheFirstVersion`.
