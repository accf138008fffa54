# A state sync waited 30 s for a paused source

**Found by** an independent test of the core. An empty voter of six served 31.4 s after a source was paused, and 1.3 s after one was killed. That is within the 60 s of a recovery, but it breaks promise 6 if the
quorum needs the receiver; see [quorum-waits-for-an-optional-sync.md](quorum-waits-for-an-optional-sync.md).

**Cause.** A chunk went to another source only after its call's timeout of 30 s, which a slow link needs.

**Fix.** A worker that has been idle for 1 s, and whose source has no pending chunk, also requests the pending chunks of the others. Their first requests continue, and only the first valid copy is stored.
On a narrow link the copies compete, so one hedged request runs at a time, for at most 3 s, and a source gets none after its first failed one. The voter now serves after 4.0 and 4.4 s, against 2.5 s with a killed source, on cores
that other runs shared.

**Cost.** If the receiver's link is the limit, each source can waste 3 s of it, and a copy of each chunk that it then supplies. In simulated time, a last chunk of 20 s takes 24.9 s in place of 20.4 s, and one of 29 s times out once and takes 59 s.
Real processes behind a shared link of 2 Mbit/s synced in 48.5 s in place of 47.2 s, and at 8 Mbit/s in 12.0 s in place of 11.8 s. Each ran once, without a failed chunk.

The request for the offer is hedged in the same way, so a source that pauses then costs 1 s in simulated time, not 30 s. A hedged offer wins only once it is verified and confirmed, so a liar cannot preempt a slow honest source.

**Not covered.** If all sources pause, the attempt ends after six timeouts. That is from the code, and was not measured.

**Tests.** `TestIdleSourceSuppliesTheChunksOfPausedSources`, which takes 30.5 s without the fix, `TestOfferIsHedged`, `TestHedgedRequestsLetASyncOverANarrowLinkFinish` and `TestChunkThatArrivesTwiceCountsOnce`.
