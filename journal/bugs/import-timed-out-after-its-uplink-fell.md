# An import timed out after its uplink fell

**Found by** an independent test of `import`. After a fall from 10 to 0.5 Mbit/s, the batches that it had sent never got a receipt.

**Cause.** A batch is resent at its first size, and 512 KiB need almost the 10 s for which a replica waits. Also, the Go SDK closed an abandoned
request in the orderly way, so the kernel kept sending its buffer beside the next attempt.

**Fix.** A batch ends at 256 KiB, and the SDK resets the connection of an attempt that it abandons. With the [timeout of 20 s](import-of-large-documents-on-a-slow-uplink.md),
these runs of 8 MB over `tc tbf` finished:

| Batch | Orderly close | Reset |
|---|---|---|
| 512 KiB | 0 of 1 | 0 of 2 |
| 256 KiB | 0 of 2 | 6 of 6, in 107 to 171 s |
| 96 KiB | 2 of 2 | Not run |

96 KiB was rejected because it leaves a fifth of the bytes in flight on a fast link. TypeScript's `fetch` gives no access to the socket.

**Cost.** Over a local link, 60 MB of documents of 2 KB took 5.3, 5.7 and 6.3 s, against 4.4, 4.1 and 5.5 s (four voters, on 3 vCPUs of a shared machine).
An import of such documents with a unique index needs twice as many round trips.

**Open.** A fall from 10 to 0.25 Mbit/s still fails the run, which can be resumed: `TestKnownIssueImportTimesOutAfterASteepFallOfItsUplink`.

**Tests.** `TestAbandonedAttemptResetsItsConnection` and `TestLargestBatchArrivesInTimeAfterTheUplinkFalls`.
