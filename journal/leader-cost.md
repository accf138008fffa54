# What a leader of 1,000 does for each voter

## Problem

With 1,000 one-core voters, the leader's machine [was full at 3,000 writes/s](fleet.md#what-limits-1000-voters-now) while the median one was 40% idle. The target is 5,000. A leader that lags in
execution hands over, so its extra work costs elections as well as writes.

`BenchmarkLeaderCost` counts that work in the simulation, at 5,000 forwarded writes a second, with reports, disks of 1 to 50 ms and 100 MB/s. Its CPU time is the thread's, for Raft, the relay and the certifier
and the simulation's own code around them. It has no pairings, execution, TLS or system calls, and writes and blocks have a tenth of their size. Each row is one run of 6 simulated seconds on a
2.8 GHz Xeon with heavy other load. The counts repeat exactly. The CPU times do not: three runs of 60 voters with the same work took 17, 18 and 27 ms a second.

| Voters | Change | Blocks/s | Leader: CPU, ms/s | Copies of a block | Packets/s | Of those, with writes | Busiest relay: copies | Packets/s | To a certificate, ms |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 60 | None applies | 8.3 | 17 | 8 | 1,134 | 394 | 7 | 857 | 68 |
| 250 | Before | 5 | 47 | 7 | 1,064 | | 9 | 812 | 91 |
| 250 | Counted acknowledgements | 5 | 36 | 7 | 1,071 | | 9 | 809 | 91 |
| 250 | Also gateways and collected writes | 5 | 28 | 3 | 761 | 113 | 8 | 891 | 93 |
| 1,000 | Before | 2 | 91 | 12 | 868 | | 15 | 602 | 116 |
| 1,000 | Counted acknowledgements | 2 | **28** | 12 | 857 | | 15 | 618 | 117 |
| 1,000 | Also gateways | 2 | 45 | **4** | 824 | 237 | **10** | 611 | 120 |
| 1,000 | Also collected writes | 2 | 37 | 4 | **683** | **94** | 10 | 624 | 119 |

Certificates and reports did not grow: relays already sum both, so the leader checks one pairing for each certificate, and gets one report from each of its 20 children.

## Acknowledgements

For each acknowledgement that advances a follower, the library's `maybeCommit` collects and sorts the match indexes of all voters. That was two thirds of the first profile at 1,000 voters.

| Option | Result |
|---|---|
| Drop most acknowledgements after the commit (the earlier code) | The 501 before the commit remain, and each is a sort |
| Hold them until a majority is there | Not built. The library still needs 501 steps |
| Show the leader's library one virtual voter, whose index this project computes | Not built. It moves the commit rule out of the library, and the configuration would change with each election |
| Fork the library | Not built. `go install` refuses a module with a `replace` directive, so it would be a copy to maintain |
| Store the match index in the library's tracker, and step only the acknowledgement that may complete a majority (**chosen**) | One sort for each commit |

The price is that the tracker is reached by reflection, through two private field names. Its type and the three operations on it are exported. The counter writes only what the library would have written, and never commits, so a
wrong count could delay a commit but not cause one. `TestCounterGivesTheLibrarysCommitsAndAppends` compares it with the bare library on random inputs, with joint configurations, and fails if an upgrade renames the fields.
Below 100 voters the library gets every acknowledgement.

## Copies of a block

The leader sent to 5 members of its section of the column, to 5 other sections and to one relay of its row. At 5,000 writes/s of 200 bytes, each copy is 1 MB/s through a tunnel that shares the core.

| Option | Result |
|---|---|
| One relay gets the only copy | Not built. It would send what the leader did, and its failure or delay would stop every commit |
| Three gateways in other sections of the row | 4 or 5 copies, but each gateway got the block twice, since its own message came along the row's tree |
| Three gateways in the leader's section, which also serve the row (**chosen**) | 3 copies. It is 4 if no gateway has a column in the incomplete last row |

The relays that enter a section of a column sent 15 copies, more than the leader. They now leave their row to a neighbor, as the leader did. Their rows were one hop ahead of the others, so the last block is no later.

A leader in the last section of a row of 1,000 has only one gateway, which sends up to 15 copies. Heartbeats and certificates keep the earlier tree, so a failed gateway costs no follower its leader.

## Forwarded writes

Each of the leader's 20 children sent a packet of writes as soon as its hold time had passed, whether it collected for 1 replica or for 190. The 15 outside the leader's section now pass theirs to that section.
A longer hold at the last hop would have delayed every write. This delays about a fifth of them, by one or two hops of up to 48 ms.

## Faults

| Check | Before | After |
|---|--:|--:|
| Failover of 1,000 voters with round trips of 80 ms, one seed | 2.35 s | 2.35 s |
| The same when 30% of the voters crash too | 2.56 s | 2.59 s |
| Loaded partitions of 150 voters that miss a limit, seeds 1 to 40 | 2 | 0, and 2 in seeds 41 to 100 |
| Their median gap between certificates | 1.77 s | 1.90 s |
| Slow minority of 150 voters, worst time to a read by all in 36 runs | 1.89 s | 2.18 s |
| Random schedules with the counter at all sizes, 1,500 | | All pass |
| The same with sections from 3 replicas, 1,500 | Safe; 1 misses a time limit | Safe; 5 miss one |
| The same with up to 7 non-voters that share blocks from 2 on, 1,000 | | All pass |

**Wrong guess: "the gateways caused those five."** All were the onset of a slow minority. In 400 such onsets with 10 voters in sections of 2, a read took over 3 s in 42 without gateways and in 37 with them, and in none without
sections. So sections are wrong for so small a grid, which never has them.

The two seeds of `TestKnownIssueLoadedPartitionCanExceedTheLimit` now keep the limits, and have moved to the test that asserts them. That is chance: the counter alone also changed which two of 40 seeds miss.

## Review

A reader who had not written this found no safety violation in the counter, the gateways or the body source. The counter stores a match index only for the leader's term and an id that the library tracks, so a follower with a lost disk,
which has a new id, inherits none. A joint commit also needs a majority of the incoming voters, and from that majority on the library gets every acknowledgement above the commit index.

**Seeds 47 and 49 are new misses:** both keep the limits at 8fc98aa. Seeds 7 and 16 kept their scenario and now assert the limits. Over many seeds, misses have become rarer, and the medians are slightly worse.

| Loaded partition of 150 voters, seeds 1 to 134 | 8fc98aa | With this change |
|---|--:|--:|
| Seeds that miss a limit | 11: 7, 16, 24, 37, 45, 72, 80, 87, 88, 105, 132 | 3: 47, 49, 130 |
| Gap between certificates: median, worst | 1.84 s, 3.96 s | 1.92 s, 2.94 s |
| Time to a read: median, worst | 2.34 s, 3.96 s | 2.39 s, 3.46 s |

No seed misses in both, so a seed identifies no lasting scenario. The comparison includes the other commits since 8fc98aa, and does not show which of them gained.

## What remains

On [the fleet](fleet.md#1000-voters-the-leader-is-no-longer-the-limit), the leader now takes a tenth more CPU time than the median voter. That did not reach 5,000 writes/s, because every core is full at about 3,300.

- About 590 packets a second are not writes. They are heartbeats, acknowledgements, signatures, reports and statuses on 20 links. Passing all through the gateways would leave about 200 (computed), but one failure would then
  silence a third of the heartbeats, and every commit would take another hop.
- The library still builds, and the router still merges, eight messages a second for each replica. The profile shows no function that dominates.
