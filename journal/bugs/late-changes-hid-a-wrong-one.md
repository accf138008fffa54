# The fault checker's report could omit a wrong change

**Found by** reading a report with many late changes.

**Cause.** A report describes 8 violations of each rule, and late changes had the same rule as wrong ones. The run still failed, but looked like one that was only slow.

**Fix.** Late changes have their own rule, `change delay`. **Test.** `TestLateChangesDoNotHideAWrongOne`.
