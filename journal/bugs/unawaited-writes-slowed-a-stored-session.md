# Writes without a `Wait` made a stored session ten times slower

**Found by** an independent test of [an unreleased fix](unreturned-outcome-was-not-listed.md), which caused it.

**Symptom.** An app submitted 50 writes a second and never waited. After 75 s it managed 26, its session had 345 KB, and a read took 25 ms instead of 2.

**Cause.** Each such record stayed for minutes, and each call of a stored session decodes and encodes all records.

**Fix.** A session keeps the last 64 writes that got their result before any `Wait`. The bound does not count a write without a result, nor one whose `Wait` has timed out or whose save has failed.
TypeScript has no write without a waiting call, so it is unchanged.

**Cost.** After a restart, `ListUnresolved` omits the older ones, as 39b53940 omits all.

**Test.** `TestKnownIssueSessionListsOnlyTheLastWritesThatHadNoWait`.
