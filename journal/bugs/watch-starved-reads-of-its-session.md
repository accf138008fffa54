# A watch starved the slower reads of its session

**Found by** an independent test of the clients. While a session watched a busy feed over 10 Mbit/s, 6 of 6 reads of a page of 514 KB failed as stale after 10 s,
in both SDKs.

**Cause.** An answer below a height that the session had delivered meanwhile was discarded, and downloaded again in full. Nothing delayed the faster calls,
so they overtook each retry.

**Fix.** The overtaken proof is cached, so the retry of a query is a delta. The same 6 reads succeed, in at most 0.66 s.

**Built and undone.** The first fix also made a session's higher answers and receipts wait for the retries of its overtaken reads, for up to half of their timeout. Three independent tests found four new bugs in that wait:

- [Waiting answers held every request slot](waiting-answers-held-every-request-slot.md).
- [A Go read ignored a height that was not delivered yet](go-read-ignored-undelivered-height.md).
- [An abort discarded a verified receipt](typescript-receipt-became-unknown.md).
- After one replica paused for 5 s, a Go session with 1,000 reads/s failed 18,000 to 28,000 of 39,000, until its load ended. A retry starved in the client's queue, every answer waited for it, and those then became the next retries.

The last was worse than the bug that the wait fixed, and [slow change pages](watch-starves-an-aging-change-page.md) still failed with it. So it was removed from both SDKs. That session now fails 615 reads, all started in the first 10 s; with bbfbd88 it failed 2,016 (one run each).

**Still open.** A read starves if even its retry takes longer than the session's next higher delivery. Comparing only with the height at the call's start would let answers decrease.

**Tests.** `tests/sdk/session_order_test.go`, and "an overtaken read is repeated as a delta" in `sdk/typescript/test/cluster.test.ts`.

## A second attempt: delaying new calls

A prototype in Go held the session's new calls before they sent anything, while one of its reads was retried, for at most a quarter of their timeout. That holds no slot and no receipt.
Ten simulated reads ran beside a loop of writes that took 0.2 s. Each cell has the failed reads and the slowest write.

| A response takes | No delay | From the read's second loss | From its first |
|---|---|---|---|
| 0.5 s | 10; 0.2 s | 0; 1.0 s | 0; 1.0 s |
| 1 s | 10; 0.2 s | 0; 2.0 s | 0; 2.0 s |
| 2 s | 10; 0.2 s | 9; 2.7 s | 5; 2.7 s |
| 3 s | 10; 0.2 s | 10; 2.7 s | 10; 2.7 s |

It is not kept. It leaves the slow links unfixed, makes writes up to 13 times slower, and lets one read stop all calls of a busy session. The last column also fails `TestStalledRetryDelaysNoOtherCallOfItsSession`.
