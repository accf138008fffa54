# Rounded numbers made a TypeScript page fail as stale

**Found by** an independent test of the exact write-back. A page of 200 values, each 64 KB of nested `1e400`, took 17 s and failed.

**Cause.** Such a value needs the SDK's own parser, which ran before the last check of the root's age.

**Tried, and undone.** A value with a rounded number or a bigint was decoded when the app read it, and the page took 0.3 s. An independent test then showed that MobX hides such an accessor, so a write-back deleted the field.
A page of `1e100` took 10 s even with the change, because each long number is converted to learn whether it is exact.

**Fix.** A number of at most 15 characters in the normal range is exact, so it is not formatted and compared. The parser reports whether it rounded a number, which removes one pass.
It scans characters instead of matching a pattern, allocates each array at its final size, and checks no further number of a container that it has marked.

Seconds for a query of 200 values of 64 KB, in three alternating runs on Node 20, on two cores shared with four replicas:

| Each value | bbfbd88 | Before | After |
|---|---|---|---|
| `1e100` | 0.36 to 0.39 | 2.7 to 8.0 | 0.8 to 1.2 |
| `1e400` | 0.21 to 0.23 | 1.4 to 1.7 | 0.9 to 1.8 |
| Subnormal numbers such as `1E-320`, then one `1e400` | 0.33 to 0.41 | 3.6 to 10.3, once stale | 1.7 to 5.0 |
| `1e400` in 500 nested arrays | 3.3 to 4.1 | 12.7 to 13.3, always stale | 3.5 to 5.9 |

So a hostile page of 12.8 MB still takes seconds, as its nested arrays do in bbfbd88. That stays a known issue, with a test in write_back.test.ts.

**Rejected.** A conservative test without any conversion would give `$storedJson` to rows of ordinary doubles of 17 digits, and a long integer must become a bigint anyway.

**Tests.** "a read does not format a short number with a large exponent…" in write_back.test.ts. In one run, the old and the new parser agreed on the values and marks of 300,000 random texts.
