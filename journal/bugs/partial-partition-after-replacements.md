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

## Larger grids had the same hole

A relay that was cut off from the rest of its row stayed the route into that row, because it still answered the sender. Up to 144 replicas, the sender now opens an extra link to such a receiver (`TestRelayThatIsCutOffFromItsRowIsBypassed`).

**Not kept:** a detour through any peer with a link to the receiver. A peer whose link is an extra one routes by row, probably back to the sender, and the median failover to a bare quorum rose from 2.4 to 3.1 s.

| Of 200 simulated partial partitions, over 3 s to a certificate or a read | Before | After |
|---|--:|--:|
| 10 or 12 voters without gaps, and 10 after 15 replacements | 0 of 60 each | 0 each |
| 12 voters after 200 replacements | 3, up to the partition's end | 1, with 4.0 s (seed 97, not traced to its route) |

Above 8 replicas, a voter could still lack a route from a leader in its own row, which [detours](partial-partition-hid-the-leader.md) have fixed.

## The run's three other misses

`pause-all`, `kill/heavy-displacing-writes` and `heavy-slow-downloads/partition-inbound` took 3.3 to 4.2 s to a read, while other clusters shared the machine. The voters were 4, 7, 9 and 10, two rows without a common column.
That alone does not explain them: with those indexes, 200 simulated runs of a pause of all, of a crash and of an inbound partition took at most 0.9, 1.1 and 1.5 s, before and after the fix. The simulation has no CPU cost.

With real processes and both fixes, one run had each of these three steps twice, and took at most 1.5 s to a read. Another had 13 replacements and 13 partial partitions, whose longest gap was 0.63 s. Neither was made without the fixes.
