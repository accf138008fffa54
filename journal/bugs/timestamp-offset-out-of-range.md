# Go accepted a UTC offset of 24 hours or 60 minutes

**Found by** an independent test of the clients. `put`, `import` and a query parameter read `2024-03-04T15:05:50+24:60` as 25 hours before that time in UTC. TypeScript's pattern excludes such an offset.

**Cause.** `time.Parse` allows hour 24 and minute 60 in an offset, and RFC 3339 does not.

**Fix.** `parseTimestamp` refuses both. Writes hold microseconds, not text, so execution is unchanged.

**Cost.** A replica refuses a query of an earlier Go client with such a text.

**Test.** `TestTimestampOffsetIsAtMost23Hours59Minutes`.
