# A watch starves a change page that also ages in transit (open)

**Found by** an independent test of the client fixes. Beside a watch of its session, `FollowChanges` over 3 Mbit/s ends as stale without one page of 1.2 MB, in both SDKs.
TypeScript also fails at 4 Mbit/s. With the watch in another session, both pass.

**Cause.** A change page has no delta, so the timeout allows three downloads. One ages in transit, and registers no retry although it was overtaken too. The next is fresh but
overtaken. The third is protected, but ages again or meets the timeout.

**Attempts.** The simulated cases are Go reads beside writes, with transits of 2 to 4 s and pauses of 0 to 6 s. The script ran once for each cell.

| Change | Simulated cases that fail | Script at 4 Mbit/s | Script at 3 Mbit/s |
|---|---|---|---|
| None | 32 of 44 | TypeScript fails | Both fail |
| An aged answer that was also overtaken registers a retry | 7 of 44 | Both pass | Both fail |
| That, and `prepareClock` before the retry of an overtaken read | 7 of 44 | Both pass | TypeScript fails |

Neither is kept. They do not fix the reported case, and each further retry can delay the session's answers and receipts by half of their timeout. The first is the place to resume.

**Test.** `TestKnownIssueFasterCallsStarveAReadThatAlsoAgesInTransit`.

The wait [was later removed](watch-starved-reads-of-its-session.md). The test is now `TestKnownIssueFasterCallsStarveAReadWhoseRetryIsSlow`.
