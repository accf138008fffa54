# Slow uploads were closed although all of them fit the budget

**Found by** an independent test of the serving fixes. Of 170 uploads at 22 KB/s, with 21 MiB in all and a budget of 32 MiB, 43 lost their connection.

**Cause.** Once partial reservations had half of the budget, `reserveUpload` evicted those below 64 KiB/s, however much of the budget was free.

**Fix.** It evicts only if the whole length of the new body does not fit. In the same test, no upload fails.

**Test.** `TestPartialUploadsTakeAtMostHalfOfTheBudget`, which expected the early eviction, now expects none until the budget is full.
An independent review found that it no longer covered uploads that progress; `TestPartialUploadsThatProgressAreNotEvictedFromAFullBudget` does.
