# A killed restore changed `members.json`

An independent test of the operator's tools found it.

**How it showed.** `restore` of a cluster directory got SIGKILL while it copied the state. The operator moved each `data/` back, and every replica refused it
as being from the other side of a restore.

**Cause.** The rosters were saved before the copies, and only the process's memory had the old ones. The restore also built its state in `data/`, which had three more effects:

- After a kill in the verification or the wait, a repeated `restore` refused the directory as not empty.
- A kill or a failure left a new `data/`, into which `mv data.old data` moves the old one.
- If the old data replaced that directory during the wait, the restore failed, and its cleanup emptied the directory.

**Fix.** The import, the copies and the wait use a temporary directory for each replica, which the next restore removes after a kill. It is beside `data/`,
or in it if that exists and so may be a mount point. The last step checks again that no replica has data, saves the rosters, renames the states and creates the logs.

The first script kills once a segment is in `data/`, which now is in that last step, so it still fails. With its trigger moved to the staged copy, or 8 s
later into the wait, the old data served again with its write from after the backup.

**Cost.** None in time. After a kill, the staged copies use disk space until the next restore or their deletion.

**Open.** No system call replaces several rosters and installs the states at once, and a restored state must never be beside an old roster. After a kill in the last step,
the operator repeats the restore, or needs a copy of `members.json`: `TestKnownIssueRestoreKilledInItsLastStepChangesTheRoster`.

**Tests.** `TestRestoreThatIsKilledAfterItsCopiesChangesNothing` and `TestRestoreKeepsDataThatWasMovedBackDuringItsWait` fail without the fix.
