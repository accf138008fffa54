# A resumed reader of the change stream accepted a misspelled collection

**Found by** reading the code, and then shown on a replica.

**Symptom.** `changes --position-file FILE --collection post` printed nothing, exited 0, and moved the position past the changes of `posts`. Both SDKs did the same.

**Cause.** A reader must get past the drop of one of its collections, so the SDKs check the names only at its start. The schema does not tell a dropped name from one that never existed.

**Fix.** The replica refuses a name that is not in the schema, has no `clear_tree` task, and has no cleared tree in `$takedowns`. That also covers installed apps.
The first version also hid the error of a position from before a restore that had undone the collection, as an independent test showed. That error now goes first.
Keeping the verified names in the position was rejected: it changes a saved format, and needs a search for the drop in each SDK.

**Cost.** One lookup for each dropped name in a request. The refusal is unproven, like any other, and the page that a lying replica returns in its place is still true.

**Test.** `TestResumedReaderMayNameADroppedCollectionButNoMisspelledOne` and `TestChangesResumeFromAPositionFileAndFollow`.
