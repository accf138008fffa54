# A flood of uploads evicted large responses as soon as they were built

**Found by** an independent test of [the new order of large reads](large-reads-were-served-oldest-first.md).

**Symptom.** One replica with 256 MiB on one core had 200 connections of large uploads. Of four other connections' large queries, 20 to 37% failed in 3 of 3 runs, against none before that change. A single reader failed 59% with 39b53940 too.

**Cause.** A finished build became a transfer, and the same call granted the waiters. A waiting upload of at most half its size then evicted it before its first write. Other builds that waited for memory had probably hidden that.

**Fix.** A response is not evicted for its size within 100 ms of its build. No read failed in three runs with four readers or one.

**Cost.** An upload that meets only such responses waits for the next release or arrival, and at most 1 s. A response that takes longer to send can still be evicted.

**Test.** `TestBudgetEvictsNoResponseBeforeItsFirstWrite`.
