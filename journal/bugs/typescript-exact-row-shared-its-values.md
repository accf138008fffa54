# An exact row shared its values with its source

**Found by** an independent test of `toExactRow`, which no release has. The documented edit changed the source row too, so its `unchanged` condition always failed, or passed after an equal edit of another writer and lost that update.

**Cause.** The function copied only the fields of a row with a rounded number.

**Fix.** It copies every array and plain object of the row, except a join that replaces a field, which is recognized by its identity.

**Test.** "an edit of an exact row does not change its source" in write_back.test.ts.
