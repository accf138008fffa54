# A purge skipped the positions of jobs

**Found by** an independent test of access control, as a lead from the code. It was confirmed in the list of trees to purge, not in a replica's files.

**Cause.** The position of a job's scan is a primary key. Its overwritten versions stay in the segments of `$jobs`, which no purge listed.

**Fix.** The purge of any collection includes `$jobs`. No root changes. A position that is still current at the time of a purge stays until a later one.

**Test.** `TestPurgeCoversThePositionsOfJobs`.

**Cost.** A purge also rewrites the segments that hold a record of a job.
