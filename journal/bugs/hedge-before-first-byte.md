# A hedge that doubled a slow download

**Found by** an independent test of the Go client on a link with a round trip of 400 ms, where one copy of the response took 2.5 s. The read failed
as stale after 10 s. The first release fails too.

**Cause.** The hedge delay ended before the first byte, so no progress postponed the hedge. Both copies then shared the link until their ends. The
TypeScript pool had the same rule.

**Fix.** When its hedge timer next fires, a call keeps the advancing transfer that has the most bytes and cancels the others, without a penalty.
That applies only while progress postpones hedges, so a replica that takes the lead and then trickles still costs at most half of one call's time.

**Rejected.** Keeping the earliest attempt, which would prefer a trickle to a fast hedge.

**Cost.** Over HTTP/1.1, a canceled transfer closes its connection.

**Tests.** `TestHedgeThatPrecedesTheFirstByteDoesNotShareTheLink`, and "of two downloads that advance at once" in `sdk/typescript/test/client.test.ts`.
