# Rounded numbers made a TypeScript page fail as stale (open)

**Found by** an independent test of the exact write-back. A page of 200 values, each 64 KB of nested `1e400`, took 17 s and failed.

**Cause.** Such a value needs the SDK's own parser, which ran before the last check of the root's age.

**Tried, and undone.** A value with a rounded number or a bigint was decoded when the app read it, and the page took 0.3 s. A tester then showed that MobX hides such an accessor, so a write-back deleted the field.
The later rows of a repeated document still have that accessor. A page of `1e100` took 10 s even with the change, because each long number is converted to learn whether it is exact.

**Tests.** "the first row of a document has no accessor", and two known issues in write_back.test.ts.
