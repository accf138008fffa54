# Requests without a body starved large reads

**Found by** an independent test of the clients. One client sent only headers with `Content-Length: 900000` on 200 connections to each replica. Every query with a cost above
2,048 then failed as `overloaded`, and so did the change stream. A reading of the code had also found that each chunked request reserved 4 MiB.

**Cause.** A body reserved its declared length before any byte had arrived, and the budget served waiters strictly smallest first. A smaller waiter always
preceded the 2 MiB of a large read.

**Fix.** A body reserves twice what has arrived. That alone would let uploads fill the budget and then all wait for more, so partial reservations get at most half, and
beyond that an upload waits for its whole length. It would also leave the starvation to a client that does send its bytes. So the budget now divides its memory
among size classes, max-min fairly, and serves each class in order of arrival. Builds also take turns on the processors, where a flood of 2 MiB reads starved all larger ones.

I rejected one queue in order of arrival with a bonus for small requests: a small write would wait behind every large request that came earlier.

**Cost.** A large body is copied about once more. `100 Continue` no longer waits for memory. A client that fills the partial half with real bytes can
still delay the bodies of its own size class.

**Tests.** `TestBodyReservesAtMostTwiceWhatHasArrived`, `TestConcurrentUploadsBeyondTheBudgetAllArrive`, `TestPartialUploadsTakeAtMostHalfOfTheBudget`,
`TestFloodOfSmallerRequestsDoesNotStarveALargerOne`, `TestFloodOfSmallerBuildsSharesTheProcessors`. `TestBudgetEvictsAStalledTransferAndKeepsOneThatProgresses`
relied on a smaller request overtaking an older one of its class, and now lets the older one time out first.
