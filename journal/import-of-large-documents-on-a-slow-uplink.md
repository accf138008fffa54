# An import of large documents timed out on a slow uplink

**Found by** an independent test of import's batch sizes.

At 0.25 Mbit/s, documents of 95 KB failed on the second batch in three of three runs, and those of 45 KB in one of two.

**Cause.** `readBatch` exceeds its byte limit by up to one document, so the hedge starts during the upload and shares the link.

**Open.** No fix has been tried, and there is no test.
