# A partial partition after member replacements stopped the certificates

**Found by** the default run of `faultcheck` at 26be9a0. `partition-partial` cut the leader off from two of the other three voters. The leader resigned after 2.3 s, and nobody was elected until the partition ended at 3.7 s.

**Wrong guess.** All four voters had restarted 1.2 s earlier, so I suspected links that were not yet known as routes. `--kinds kill-all-old-disk,partition-partial` never reproduced it.

**Cause.** Eight earlier steps had replaced members, and an index is never reused, so the voters were 4, 9, 10 and 11. The grid took its shape from the highest index, not from the number of members: a row with 4, and a row with
9, 10 and 11. Replica 4 had no neighbor, and entered the other row through one extra link, whichever its peer could reach. That peer was the leader, 11, which was cut off from 9 and 10. So no majority could exchange messages, for as long as the partition lasted.

**Fix.** The number of members decides the shape. Up to 8 form one row, and up to 144 have no sections. A grid without gaps is unchanged.

| Simulated partial partitions | Before | After |
|---|--:|--:|
| 4 voters after 8 replacements: no certificate for over 3 s | 2 of 60 | 0 of 60 |
| The same: a voter of the majority serves no new block for over 3 s | 12 of 100 | 0 of 60 |

**Test.** `TestPartialPartitionAfterReplacementsKeepsTheTimeLimits`.
