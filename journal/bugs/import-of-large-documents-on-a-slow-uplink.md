# An import of large documents timed out on a slow uplink

**Found by** an independent test of import's batch sizes.

At 0.25 Mbit/s, documents of 95 KB failed on the second batch in three of three runs, and those of 45 KB in one of two.

**Cause.** `readBatch` exceeds its byte limit by up to one document. The hedge started after half of the timeout of 10 s, during the upload, and shared the link.

**Fix.** The default `--timeout` of `import` is 20 s, so the hedge of a large batch waits for up to 10 s, which is when a replica refuses the upload.

Ending a batch before the limit only moved the failure: a request below 64 KiB is hedged after 2 s. These are single runs of 1.4 MB:

| Document | Batch within the limit | Timeout of 20 s |
|---|---|---|
| 45 KB | 47 s | 47 s |
| 55 KB | 211 s | 47 s |
| 64 KB | Fails | 45 s |
| 95 KB | 45 s | 47 s |

**Cost.** A large batch leaves a silent replica after up to 10 s, not 5 s. An unreachable cluster is reported after 20 s.

**Remains.** Tiny documents are still uploaded several times: 25,000 with 20 bytes of text took 291 s and 9.1 MB.

**Test.** `TestImportDoesNotHedgeLargeDocumentsWhileASlowUplinkWouldSendThem`.
