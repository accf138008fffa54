# `check` filled a nearly full disk, and named no remedy

**Found by** an independent test.

**Symptom.** `check` wrote until the disk had no free byte, and ended with `write a sorted run in …: no space left on device`. A running replica on the same disk could not extend its log meanwhile.

**Cause.** It sorts the documents in temporary files beside the state, without a bound.

**Fix.** It refuses a run that would take the last GiB, or the last half of the space that was free at its start if that is less. The error says what was not checked, and to free space or to check a copy.
The system's temporary directory was rejected: it is often memory or smaller still, and the files hold the documents.

**Cost.** One `statfs` for each run of about 16 MiB. A check that fitted with less than that margin now fails.

**Test.** `TestCheckOnANearlyFullDiskNamesTheRemedyAndLeavesSpace`.
