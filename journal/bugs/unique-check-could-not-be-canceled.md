# A unique check could not be canceled while an overlapping one ran

**Found by** an independent test of [the previous fix](unique-check-refused-later-changes.md) of `checkUniquenessContinues`.

**Symptom.** While `by_city` (city, handle) and `by_handle` both gained `unique`, the file that canceled the second was refused with "would accept duplicates".

**Cause.** The function had two definitions of a constraint. An index under its check counted before the change, and only under its own name after it.

**Fix.** One definition, and one invariant for the fields of each unique index: if a *finished* index forbids equal values in them before the
change, and a declared one does after it, then a finished one does after it too. That is the documented refusal.

**Test.** `TestChangeIsRefusedExactlyIfItSuspendsAFinishedConstraint` compares every change of two indexes over the fields a, b and ab, in each
of four stages, with a model, and sends the previous file after each accepted one. It passed once with ba as well (23,409 changes, a minute).
`TestChangeCanKeepAnIndexWhoseUniqueCheckRuns` expected a refusal to rebuild an index under its check, against the promise that a change
can be replaced at any time. It now expects that of the finished index.

**Cost.** While such a replacement is built, a write can store a duplicate that the replaced index would have rejected. The new check then reports it.
