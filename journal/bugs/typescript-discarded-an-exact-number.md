# An exact number that replaced a rounded one was discarded

**Found by** an independent test of `JsonNumber`, which no release has. `new JsonNumber("1")` in place of 0.999999999999999999 had no effect if the value had another rounded number.

**Cause.** The value counted as unchanged, because its text equalled that of the decoded one.

**Fix.** Its exact numbers must also be at the same offsets. Such an edit is then refused for the other number, as any is.

**Test.** "an exact number that replaces a rounded one is an edit" in write_back.test.ts.
