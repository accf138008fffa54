# A killed process leaves a file in TMPDIR

**Found by** CI, where `TestInterruptedDemoCleansUp` failed once: the interrupted demo left `.members.json4743669354180555611` in `TMPDIR`.

**Cause.** renameio puts its temporary file in `TMPDIR` if that is on the target's mount. The demo killed a replica while it saved `members.json`, so the file was outside the directory that the demo removes.
`replica.json`, session files, import checkpoints, position files, `purged.json` and benchmark reports were written in the same way.

**Fix.** `atomicfile.Write` and `Report.Save` put the temporary file beside the target. A kill can still leave it there, where nothing reads it.

**Test.** `TestWriteCreatesNoFileInTMPDIR` fails without the fix. `TestInterruptedDemoCleansUp` is unchanged.
