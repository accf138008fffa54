# toExactRow missed a value that had moved

**Found by** an independent test of the exact write-back. A list moved to a field that the document lacked kept its rounded doubles, and an edit then stored 1 for 0.999999999999999999.

**Cause.** Only the fields that the row had stored were converted.

**Fix.** So is any array or object that was decoded with a rounded number. A bare double or a new container in such a field needed [another fix](typescript-exact-row-missed-an-absent-field.md). `JSON.rawJSON` now counts as an exact number too, which "a JSON.rawJSON number is written exactly…" tests.

**Test.** "toExactRow converts a value that has moved to another field or left its row" in write_back.test.ts.
