# A partial partition left voters of the majority without blocks

**Found by** the fix of [an earlier partial partition](partial-partition-after-replacements.md), which left it open.

**Symptom.** The largest minority, usually with the leader, was cut off from some of the other voters. The leader kept a quorum, but some voters served no new block until the partition ended.

**Cause.** Routes lead to a row, and then take at most one bypass inside it. The only path can leave the row, and have any length.

| Option | Why not |
|---|---|
| The sender opens links to the receiver's column, or to everyone | It cannot distinguish a cut-off receiver from a dead one, so each crash would cost the search. The column alone lacks a path in some partitions. |
| A distance to each member in every status | Each crash would cause several rounds of statuses on all links. |
| The voter polls its neighbors for blocks and certificates | It would be ready while it can forward no write. |
| The voter attaches to a neighbor that receives the leader's blocks (**chosen**) | Only a running voter starts it, and only while a leader is sending. |

The first three were rejected by reasoning, not by runs.

**Fix.** `relay/detours.go`. The leader also repeats a certificate that a relay has formed, because only its routes include the detours.

| Simulated partial partitions in which a voter of the majority takes over 3 s to a read | 9 voters | 10 | 12 | 16 | 30 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| Runs | 133 | 120 | 100 | 75 | 13 | 3 |
| Before | 47 | 30 | 20 | 20 | 3 | 2 |
| The first version | 2 | 0 | 2 | 2 | 0 | 0 |
| After, with at most 1.9 s | 0 | 0 | 0 | 0 | 0 | 0 |

The last row precedes the last fix below. After it, 240 runs with 10 voters, 150 with 16 and 6 with 150 took at most 2.01 s. None of 150 runs of each scenario of `TestTimeLimits` missed its limit.

**What failed on the way.**

- A replica's parent was the link of its own blocks. Routes differ by receiver, so two replicas were each other's parent. It is now the link with the fewest hops.
- A voter that heard the leader, but had no route to it, took no detour.
- After the leader was cut off, outdated parents formed a cycle that kept a dependent forever, and dropped the votes for it. Seed 6 of `TestTimeLimits/gradual_partition` took 4.1 s. A detour now lasts only while the parent receives blocks.
- A new leader kept the parent of its time as a follower, which closed a cycle through it. Random schedule 1186 left one voter without blocks, and is now a test.

**Cost.** A status has two or three more bytes, and each routed message one more map lookup. Up to 8 replicas take no detours.

**Tests.** `TestPartialPartitionLeavesNoVoterOfTheMajorityBehind` in the simulation, and `TestVoterThatIsCutOffFromTheRowOfTheLeaderTakesADetour` in internal/replication/relay.
