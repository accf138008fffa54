# A canceled handover deposed the leader (partly open)

**Found by** an independent test of [the handover on slow disks](replaced-leader-did-not-hand-over.md), which made it worse.

**Cause.** The leader gave up after 500 ms and proposed again, while its candidate still stored its term. The candidate then lost, but its term deposed the leader.

**Fix.** A leader that is losing its vote also waits for the age of its last commit, up to 1 s more.

| Seconds without a new root, with syncs of | 200 ms | 300 ms | 400 ms |
|---|---|---|---|
| Without either change, four runs | 2.9 to 3.5 | 2.3 to 2.6 | 4.7 to 8.3 |
| With the first, in the independent test's runs | 1.5 to 2.1 | 3.7 to 6.0 | 6.4 to 7.8 |
| With both, four runs | 1.6 to 1.7 | 2.8 to 3.5 | 5.7 to 6.2 |

From 300 ms, the change still takes two or three terms, probably because a campaign has only 500 ms for two log writes.

**Tests.** `TestReplacedLeaderProposesNothingWhileItsCandidateStoresTheTerm`, and `TestReplacingTheLeaderOnSlowDisksKeepsTheLimit`.
