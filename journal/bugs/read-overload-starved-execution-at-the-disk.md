# An overload of feeds left the writes a quarter

**Found by** the first run with reads and writes both overloaded on eight processors. From disk, the writes kept 5,600 to 6,300 of about 22,000 a second.

**Cause.** Each read of a query lowers the limit of the other disk reads, and its minimum was one batch. Execution and the commit took turns at it.

**Fix.** The minimum is three batches, which is over a third of the reads in progress. Reads and writes then each kept over 40%.

**Cost.** At a saturated disk, queries get five eighths of it in place of seven. [admission.md](../admission.md#eight-processors) has the other options.

**Test.** `TestQueriesLowerTheLimitOfOtherReads`.
