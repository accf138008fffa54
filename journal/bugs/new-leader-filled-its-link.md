# A new leader of many voters filled its own link (partly open)

**Found by** the fleet's run `1000-faults`: a partition of 499 from 501 left 3.3 s without a certificate, and 4.0 s from a write to a read. Promises 1 and 6 allow 3 s. All figures below are simulated, so they show a
sufficient cause, and not that the real run had it.

**An idle cluster does not show it.** Twelve gradual partitions of 1,000 voters had gaps of 1.3 to 2.7 s. I then added 400 KB of writes a second, 20 MB/s for each machine, and pauses of up to 100 ms. In all three seeds, the
run ended without a certificate of the new leader, 4.5, 4.6 and 6.7 s after the last one.

**Cause.** Until a term's first commit, messages take the short path, on which a leader of 1,000 sends to up to 62 links in place of 11. It sent each of them the uncommitted blocks that any voter behind that link lacked,
although it had not learned which of them the peer held, and then its own new blocks. With 300 voters, that queued 0.8 s of data on its link. A bare quorum needs the voter at the end of the queue.

With 300 voters, 11 MB/s and 8 seeds:

| Change | Seeds over 3 s | Longest time to a read |
|---|--:|--:|
| None | 7 | 4.0 s |
| Blocks never take the short path | 5 | 4.2 s |
| On the short path, the leader only names its blocks, and peers fetch those that they lack | 5 | 4.4 s |
| That, and only one block with writes before the first commit | 5 | 4.4 s |
| That, and none (**chosen**) | 1 | 3.5 s |

**Fix.** The last row, above 144 replicas. Smaller grids have only one path, and there both rules would only add a round trip. With 150 voters, 2 of 30 seeds now miss a limit, with at most 3.1 s, where 16 did, with up to 4.2 s.

**Tests.** `TestLoadedPartitionKeepsTheTimeLimits` and `TestNewLeaderOfAWideGridSendsOnlyTheBodiesThatPeersLack`.

**Cost.** Above 144 replicas, the first writes after an election wait for one commit, and a peer that lacks a block needs one more round trip.

## Still open

The three seeds of 1,000 voters now have gaps of 3.1 to 3.4 s, and 4.0 to 4.4 s to a read. In the traces of the variants above, 1.2 to 3.9 s passed between the last certificate and the next leader. While the partition spreads,
the old leader still reaches voters, and routes keep breaking. Ending the leases of a leader without certificates was [tried before](../elections.md) without a measurable gain. `TestKnownIssueLoadedPartitionCanExceedTheLimit`
runs the two seeds of 150 voters, and `-voters 1000` gives it the full size, in about 4 minutes and 7 GB for each seed.

**A split vote** took one of 80 idle partitions of 150 voters to 3.2 s. Two pre-votes with equal logs passed within a few milliseconds. I let a candidate that does not yield withhold its answer to the rival. That seed then took
1.9 s, but in 409 partitions of 36 voters with pauses, the runs with a failed term only fell from 12 to 10, and those over 3 s from 9 to 7. Not kept. The first two rows of the table had that rule.

**Restarts of 96 s** in the same run were replays on one core that a generator shared. [One slow core reproduces them](restart-on-a-slow-core.md).
