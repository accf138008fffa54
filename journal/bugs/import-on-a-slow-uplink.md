# An import writes nothing over an uplink of 1 Mbit/s

**Found by** an independent test of the SDKs' fixes.

**Symptom.** A file of 2 MB, which needs 16 s, uploaded 15 MB and failed after 2 minutes without a receipt. At 2 to 10 Mbit/s, imports finished, and uploaded two to three times their size.

**Cause,** from the code. Concurrent batches and their hedges share the link, so each times out. Why the resent oldest batch also fails is not known.

**Fix.** The bytes in flight start at 256 KiB, and then follow what the last receipt's throughput delivers in 3 s. That also limits each batch.
Limiting only the window failed after 6 of 9 MB: a batch of 512 KiB takes 4.4 s at 1 Mbit/s, and a hedge starts after 5 s.

| Uplink (`tc tbf`) | Input | Time | Uploaded |
|---|--:|--:|--:|
| 0.25 Mbit/s | 2 MB | Fails | 4 MB |
| 0.5 Mbit/s | 3 MB | 53 s | 3 MB |
| 1 Mbit/s | 9 MB | 81 and 83 s | 10 MB |
| 4 Mbit/s | 30 MB | 69 s | 32 MB |
| 10 Mbit/s | 60 MB | 60 s | 71 MB |

**Cost.** A cluster that needs over 3 s for a receipt gets fewer concurrent batches.

**Second fix.** Another independent test failed at 0.5 Mbit/s with four replicas, in 4 of 4 runs: 256 KiB take almost the 5 s after which a hedge shares the link. The minimum is now 96 KiB.
Its 2.6 MB then took 43 s at 0.5 Mbit/s and 86 s at 0.25 Mbit/s, one run each, with 2.6 MB uploaded. `TestFirstBatchOfAnImportPassesASlowUplinkBeforeItsHedge` checks the size.

Three tests assumed the old minimum. The two of split batches now get the same work from a quarter of the bytes and four indexes, and still fail if splitting is disabled.
`TestImportStopsAtABadRecordAndResumesThere` has one batch in flight beside the rejected one, not two.

A fall from 10 to 0.5 Mbit/s still failed the run until a [later fix](import-timed-out-after-its-uplink-fell.md).

**Test.** `TestImportSendsNoSecondLargeBatchBeforeItsFirstReceipt`.
