# The cleaner counted a record of 16 to 32 KiB as 32 KiB

**Found by** an independent test with posts of the longest allowed text.

**Symptom.** Dead records reached 100% of the live ones, not 35%, with the cleaner idle.

**Cause.** A location stores a length above 16 KiB in units of 32 KiB, and the segment table added those. A half-dead segment looked full.

**Fix.** The table counts such locations apart. The cleaner scales them by the ratio of their real to their rounded lengths, which it reads once from the segment's footers.
A finer length code would be exact, but stored locations would keep the old one, and a purge compares them with those that it builds from footers.

**Cost.** Two reads for each footer of a segment with such records, after it is sealed and after a start. The result is a mean for each segment. A read of such a record still transfers the rounded length.

**Test.** `TestCleanerMeasuresLongRecords`.
