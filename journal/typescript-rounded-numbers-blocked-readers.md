# Rounded numbers made a TypeScript page fail as stale

**Found by** an independent test of the exact write-back. A page of 200 values, each 64 KB of nested `1e400`, took 17 s and failed.

**Cause.** Such a value needs the SDK's own parser, which ran before the last check of the root's age.

**Fix.** A value with a rounded number or a bigint is decoded when the app reads it. The page takes 0.3 s. Digits inside a string no longer select that parser.

**Test.** "a value that JSON.parse cannot decode is decoded when it is read" in write_back.test.ts.
