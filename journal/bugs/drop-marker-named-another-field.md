# A drop marker named another field after an edit

**Found by** an independent test, as a lead from reading the code.

**Symptom.** The first release's `schema show` prints a dropped field as a placeholder with the role `Dropped__N`. With a field inserted before it, the current
binary accepted the file, although the role then marked the new field and no longer the dropped one. If it marked a stored field, the error advised dropping that.

**Cause.** The role holds an index into the file's own fields.

**Fix.** Under rules version 3, `checkDropMarkers` refuses a role that marks a field which is neither dropped nor listed in `drop`.
A test of that fix found that removing an earlier field leaves the role beyond the last one, and declares the dropped field again. That is refused too.
`cluster init` has no stored schema to compare with, and takes the roles as they are.

**Test.** `TestDropMarkerOfAnotherFieldIsRefused`.

**Cost.** Such a file from another cluster needs its placeholders removed.
