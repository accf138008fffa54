# One client's result lookups stopped the cluster

**Found by** an independent test. One client without a key sent lookups of 2,000 expired keys, with the wait byte, on 1,200 connections to each of four one-core voters.
Half of the other clients' writes failed, 9 to 13 s passed without a height, and one run had two elections. No lookup was refused.

**Cause.** Only reads had a queue. A wait for results skipped it so that an overload of reads would fail no write, and expired keys need no wait. So each request was proven at once on
its own goroutine, and each step of consensus and execution ran behind a thousand of them. Receipts, `/v1/status`, `/v1/members`, `/v1/endpoints`, nonces and the responses of
waits for a change had no admission either. The checks of writes had two semaphores, which limited how many ran but did not yield.

**Fix.** Every request passes [one admission](../admission.md), and passes it again after each wait. Kinds of requests, and within a kind addresses and sizes, share it by time,
so reads still fail no write. It replaces the queue of reads and both semaphores. The same load then failed 0 of 16,806 writes, with at most 0.3 s between heights.

**Cost.** A write, a nonce or a status can now be refused as `overloaded`, in a flood of its own kind. [admission.md](../admission.md) has the rates.

**Tests.** `TestNoRequestBypassesTheAdmission`, `TestClassesAndTheirFlowsShareTimeWhateverTheirCosts`, `TestResultWaitHoldsItsAdmissionOnlyForLookups` and
`TestEachChunkOfWritesWithUnknownKeysNeedsAdmission`.
