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
