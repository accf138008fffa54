# Elections that finish in 3 seconds

## Problem

From a leader's failure to the next certificate may take 3 s, with 1,000 voters and with 80 ms round trips. The library
draws each follower's timeout from about 10 values, so hundreds of voters campaign at once. Earlier measurements of the
library alone showed no commit within 20 s at 1,000 voters and 25 to 75 ms of delay. Through the relay tree a round trip
is about 200 ms, and a failover needs four and a half of them, which leaves about one second of slack.

## Options

Followers never tick the library, and our own timer calls `Campaign`. Each row changes one thing, in the simulation:
60 voters, 80 ms round trips, the leader and 17 others crash at once, 40 seeds
(`go test ./internal/consensus/simulation -run 'Failover/60_voters/80ms/crash_with' -voters 60 -trials 40 -v` at c744c78).

| Variant | Median | Worst | Over 3 s |
|---|---|---|---|
| Chosen: delay of 200 ms × log2(rank + 1), postponement, yielding | 2.24 s | 2.93 s | 0 |
| Delay of 300 ms × rank | 2.24 s | 5.61 s | 5 |
| Candidates do not yield | 2.24 s | 4.04 s | 1 |
| A pre-vote does not postpone other campaigns | 2.30 s | 2.72 s | 0 |
| No delay: all voters campaign at once | 2.28 s | 2.57 s | 0 |

**A linear delay** pays a full step for every voter at the front that is dead or has a shorter log. The logarithm makes k
of them cost log2(k + 1) steps.

**Yielding** came from a failed random schedule with 10 voters, which had three terms in a row before a leader. Voters grant
any number of pre-votes, so two candidates within one round trip both passed and split the real vote. Now the one with
the shorter log or the later start ignores its pre-vote responses.

**Wrong guess:** I expected the stagger to be what makes elections converge. Yielding does that alone, and the last row has
the best worst case. But computing is free in the simulation, and that row sends n² messages: a million at 1,000 voters
against a few thousand. The stagger and the postponement stay for that reason, which was not measured on real machines.

## What counts as a failed leader

Silence is not enough. A leader that can send but not receive keeps sending heartbeats. The library's CheckQuorum takes
up to two periods, and a period must exceed the 0.8 s that bypassing a relay takes, so with the followers' timeout it
would exceed 3 s (computed). Followers therefore also require the commit index to advance, which empty blocks make
possible. That case takes 1.5 s at 4 ms round trips.

The library's lease never expires without ticks, so the lease is ours too, and applies to pre-votes only.

## A leader without a state

Raft was healthy and no certificate formed in 3 of the first 13,000 or so schedules of a long run. In the two that I read, the
leader had lost its state but not its log. The leader collects the signatures, and it has no certifier while it syncs. With a real state that
would have stopped the cluster for the whole transfer. A replica whose execution is 3 s behind its log now campaigns
late, refuses a transfer, and as leader transfers the leadership: 0.23 s at 4 ms round trips, 0.69 s at 80 ms. It cannot
simply resign, because it may have the only complete log.

## The leader's cost

`BenchmarkLeaderBlock` gives 51 to 65 ms per block at 1,000 voters over six runs, 76% of it in the library's
`CommittedIndex`, which sorts all voters for each acknowledgement. At 500 ms blocks that is 10 to 13% of one core.
Withholding the acknowledgements that arrive after the commit could save at most half of the sorts. I did not build it:
it would interfere with the library's flow control to save 5% of one core in the whole cluster.

`NewRawNode` restores 1,000 voters in 355 to 374 ms, because it adds them one at a time. Starting from one voter and
adding the rest in one joint change takes 1.7 to 2.3 ms. That made it affordable to discard and rebuild the library's
state whenever the id, the position or the clock changes, in place of special cases for each.

## A gradual partition that leaves exactly a quorum

**Problem.** 400 real machines had no certificate for 3.9 s (`fleet.md`). `TestGradualPartitionLeavesExactlyAQuorum` lets each machine apply the partition at a random time within
3.6 s, by dropping what it sends, what it receives, or both. The 201 voters are connected throughout, so the 3 s start at the last certificate that any of them serves, not at the end of the spread. At 400 voters,
50 of 96 runs exceeded 3 s, and the worst took 4.98 s. The earlier temporary test had been milder.

**The guess was that one lost vote fails a round.** That is the smaller part. The traces showed up to 15 campaigns in a row, nearly all by voters that could not win. The voters that time out first are those that
lost the leader first, so they have the shortest logs, and a bare quorum elects only the longest. Each such campaign also postponed the others.

Longest gap at 150 voters. The first columns add one change at a time, on 72 to 288 runs. The last two remove only that change from the final code, on 72 runs, where all changes give 1.34 and 2.17 s.

| Change | Median | Worst | Without it: median | Worst |
|---|---|---|---|---|
| Slow links are bypassed, which also finds a failed link after 0.5 s in place of 0.8 | about 2.8 s | 4.90 s | | |
| A link resends its unconfirmed messages | 2.61 s | 4.51 s | 1.34 s | 2.23 s |
| A candidate repeats its requests | | | 1.43 s | 2.47 s |
| A rejected candidate nominates the longest log | 1.54 s | 3.32 s | 2.27 s | 3.17 s |
| A sum goes to the leader when its parent changes | 1.41 s | 3.84 s | 1.34 s | 2.17 s |
| A leader without certificates loses its leases | 1.39 s | 2.33 s, and 3.25 s after other changes | 1.33 s | 2.32 s |
| A rejected real vote also nominates | 1.37 s | 2.53 s | | |

Nomination is most of the gain. The last three rows each answer one trace in about a hundred, which 72 runs do not resolve:

- The leader held the signatures of 105 voters and needed 76, but the sums overlapped, and the disjoint ones had 45.
- The old leader committed a block about once a second for 3 s and collected no certificate. Each commit renewed the leases. Campaigning for that reason would make slow execution cause elections, so it only ends the lease.
- Logs grew between the pre-vote and the vote, and the failed term cost 1.2 s.

At 400 voters, the median of the same 96 runs is now 1.43 s and the worst 2.61 s. Real machines have not run it.

## A slow leader within a slow minority

The fast voters are then exactly a quorum, and have from 1.0 to 1.6 s after the onset to elect, before the delay counts as usual. With round trips of 80 ms, 8 of 2,000 random schedules took 3.2 to 5.7 s to a read.

| Change | Result |
|---|---|
| A prompt campaign extends the 1.6 s to at most 2.6 s | 6 of 3,000 |
| Fetched entries no longer end a campaign. A candidate with every vote had become a follower, because its catch-up stepped an append. | 0 of 6,000 |
| Half the stagger against a late leader. Half of the ranks are its slow neighbors, which never campaign. | In 600 seeds of `-run DistantVoters`, from 12 over 3 s (worst 7.2 s) to 3 (3.03 s) |
| A longer nomination delay on long links | No difference in 180 failovers. Not kept. |
| Messages carry their links' round trip, so that a delay only toward the leader counts too | Such a leader was never replaced. Now 1 of 240 runs of `-run SlowInbound` exceeds 3 s, with 3.01 s. |
| The tolerated delay is at most 500 ms | At 400 voters with links of 600 ms, the leader is replaced in 1.5 s. It had stayed, at 3.0 s for every block. |

**Not solved.** With all of these, 3 of 8,000 schedules miss the limit. In seeds 5102 (3.5 s) and 6689 (3.9 s), the leader's links had 396 and 261 ms, the election failed, and the appends that the voters had dropped meanwhile
had to be sent again over those links. In 3314 (3.1 s) the election succeeded, and the new leader took 1.5 s to its first own certificate over round trips of 80 ms. These times start at the proposal, which is earlier than promise 1 requires.

## One state machine, and each mechanism switched off in turn

**Problem.** The sections above added a rule for nearly every failed seed. The rules read each other's fields across four files, and several seemed to exist only to repair another.

**Method.** The rules moved into package `election`. Then each mechanism of elections, consensus, the relay and the certifier was switched off alone, in an uncommitted build.
Each variant ran the packages' tests and the scenarios of `TestTimeLimits` with many seeds: 1,000 of `slow_leader`, 320 of `busy_minority`, 144 of `gradual_partition`, 120 of
`stateless_minority` and 80 of `wrong_clock_in_quorum`, or a quarter of that where marked ¼. With nothing switched off they missed 3 s in 1, 2, 2, 0 and 0 runs. Differences of one or
two runs are noise. The removed mechanisms are all in commit cc41a0b.

| Mechanism | Without it | Kept |
|---|---|---|
| Late messages are no contact | `slow_leader` 79 (¼); `TestFailoverTime` | yes |
| The round trip counts as a delay | `TestLeaderWithSlowInboundLinksIsReplaced` | yes |
| An overdue echo raises that round trip | A delay toward the leader misses 3 s in 6 of 160 runs, against 0 | yes |
| A lease needs half the delay limit (new) | `slow_leader` 5; `TestSlowMinorityIsBypassed` | yes |
| A campaign keeps the delay from becoming the baseline | `slow_leader` 3, up to 5.7 s; one failover of 4.3 s | yes |
| A candidate ignores its old leader | `slow_leader` 212 (¼) | yes |
| Appends are withheld after the deadline | `slow_leader` 60 (¼) | yes |
| Fetched entries do not end a campaign | `slow_leader` 15 | yes |
| The timeout on commits | `TestFailoverTime` | yes |
| Yielding | `slow_leader` 35 (¼) | yes |
| Postponement | `slow_leader` 92 | yes |
| The stagger | `wrong_clock_in_quorum` 9 | yes, with a quarter of its step |
| Repeated requests | `gradual_partition` 4; `TestSlowLeaderOfDistantVotersIsReplaced` | yes |
| Nomination | `gradual_partition` 7, `slow_leader` 6 | yes |
| No nomination during another campaign | `slow_leader` 9 | yes |
| A longer pause between campaigns while the leader is heard | `wrong_clock_in_quorum` 36 | yes |
| Backoff after failed terms | `slow_disks` takes 18.5 s on average, not 7.3 | yes |
| A lagging voter campaigns later | `stateless_minority` 11 | yes |
| A lagging leader hands over | `TestFailoverTime` | yes |
| Resignation after a clock step | 5 of 1,000 random schedules stop | yes |
| Short paths during an election | One crash of 30% of 150 voters in 24 takes 3.1 s | yes |
| A follower reports what it fetched | 3 of 1,000 random schedules stop | yes |
| Fetches go to peers with fast links (new) | `gradual_partition` 8 | yes |
| The response filter | No promise breaks below 150 voters. It halves the leader's packets (`fleet.md`). | yes |
| Routes around slow links | `slow_leader` 112 (¼) | yes |
| Extra links | `TestBareMajorityStaysConnectedInAnyPartition` | yes |
| An overdue echo makes a link slow | `slow_leader` 13 | yes |
| Neighbors report slow peers | `TestFailedRelaysAreBypassed` | yes |
| The fetch of a missing body | 18 of 1,000 random schedules stop | yes |
| Idle links, sections, a relay for the leader's row | The tests of packet and copy counts | yes |
| A slow last hop is left to the row | Nothing. It saves a busy leader 40% of its bytes (`relay-tree.md`). | yes |
| The relay's pause detection | One `busy_minority` run takes 4.3 s | yes, as the only one |
| Direct signatures after a stall | `TestInvalidSharesAreExcluded`; `stateless_minority` 41 | yes |
| Repeated signatures | `TestLastBlockIsCertifiedAfterAnyMinorityFails` | yes |
| Sums are repeated to a new leader | 40 ms more in each failover. Runs over 2.7 s rise from 7 to 11 of 400. | yes |
| The relay's resends | Nothing, and they multiplied in a routing loop (seed 20124) | no |
| The lease ends without certificates | `gradual_partition` 3 of 216 against 1, which had another cause (below) | no |
| Nomination after a real vote | Nothing | no |
| Pre-vote responses are ignored while the leader is heard | Nothing | no |
| Half the stagger against a late leader | Replaced by a shorter step for all | no |
| A paused voter campaigns later; a leader with two long pauses hands over | `TestLeaderThatKeepsPausingIsReplaced` takes 3.2 s. The relay now reports a pause as a delay. | no |
| Backoff of fetches | Nothing. With it, 9 of 100,000 schedules missed the 6 s for progress. In the three that I traced, a replica was waiting for a dead peer. | no |
| Backoff of extra links; a hop limit for fast routes | Nothing | no |
| Sums are repeated after a change of route; a shorter wait for missing children | Nothing | no |

Two mechanisms stay for their cost and not for a promise: the response filter and the last hop. The acknowledgement sampler, which acts only from 100 voters on, was not switched off.

**Wrong guess: what is harmless alone can go together.** Each of seven election rules changed almost nothing alone. Without all of them, `slow_leader` missed 72 of 1,000. The baseline accepts
a delay after 1.6 s, and two of the rules had each made up for the other's absence in that short time. The table was therefore taken from the simplified code.

**The misses had other causes than the rules that had been added for them.** The traces showed four:

- With a delay near the limit, some voters campaigned and withheld their acknowledgements while the others kept their leases. A lease now needs half the limit.
- After a partition, a new leader could not commit for 2.5 s: its quorum needed a voter that was fetching from one unreachable peer after another.
- A relay without a state or a leader dropped the signatures of its subtree. It now passes them on.
- A new leader spent a round trip on finding where its voters' logs end. Each vote now says so. Runs over 2.7 s fell from 7 to 0 of 400.

For the last, I first prepended the uncommitted entries to the library's probe. That made `slow_leader` miss 77 of 250, because the library ignores an append that starts below its commit index. With that
fixed, `gradual_partition` was 0.4 s slower, probably because the leader took the rejections of the altered probe for stale ones.

**Result.** Of 100,000 schedules, 28 miss a time limit (before: 55 of 90,000), and one failover takes over 6 s (seed 54000: a vote request had no route for 1.1 s, and the next vote was split).
The message budget also found that a follower with a rolled-back log traded one rejection with its leader at the speed of the link. It now repeats a rejection only after a tick.

These figures of cc41a0b's simulation were not repeated: a gradual partition of 400 voters had a median gap of 1.4 s and a maximum of 2.6 s, and a failover of 1,000 voters with round trips of 80 ms took 2.2 to 2.9 s.

## The rules

| Rule | Purpose |
|---|---|
| A voter ignores pre-votes until shortly before it would give up. | A faulty follower causes no election. |
| A voter that has given up briefly accepts no blocks. | The old leader cannot make a candidate's log the shorter one. |
| Voters campaign in an order that changes with each attempt, after a wait that grows with the logarithm of their rank. One whose execution lags or whose process keeps pausing waits longer. | Few candidates start at once, even if the first ranks have failed. |
| A pre-vote postpones other campaigns. Of two candidates, the one with the shorter log or the later start yields. | The real vote is not split. |
| A candidate repeats its unanswered requests. | With exactly a quorum connected, it needs every vote. |
| A candidate that is rejected for its log nominates the voter with the longest, which campaigns at once unless its execution lags. | With exactly a quorum connected, only that log can win. |
| A voter that has rejected a real vote gives its candidate only a short time to win. | A split vote or a shorter log costs no whole timeout. |
| A candidate whose clock is wrong gets no vote. A voter whose clock is ahead of the leader's ignores its first transfer. | It would be replaced again. |
| A voter whose own clock two others contradict checks no candidate's clock. If it is nominated, it may win even while its execution lags, but proposes no block and hands over. | A quorum may need its vote, or its log. |
| The timeouts grow with each failed term. | Elections finish on slow disks. |

A failover takes three disk writes in a row on each replica. The candidate requests the votes while it stores its own, and counts none before that is durable.
Its first append has an empty block. The third write is the voter's [record of signed headers](../docs/relay.md#certificates).

`consensus/library_contract_test.go` tests what the package assumes about the library beyond its documentation.

## Simulated failovers at the limits

- A failover takes the timeout of 1 s, three writes and four round trips. With writes of up to 500 ms on every replica and round trips of 80 ms, that is up to 2.9 s in the
  simulation (`-run FailoverOnSlowDisks -trials 30`), so slower disks exceed 3 s. A leader's transfer saves the timeout: it stays within 2 s with writes of up to 800 ms, and exceeds 3 s in 4 of 300 runs with up to 1 s.
- If all voters but a quorum fail at once, routes and the election settle together. With 10 to 16 voters and round trips of 80 ms, just after a period of slow links, a majority serves a block of the
  new leader after a median of 2.1 s, and after 3.03 s in the slowest of 1,000 runs (`-run TimeLimits/bare_quorum -trials 100`).

**Of 6,000 random schedules** (`-run Random -seed 201 -schedules 6000`), all pass every check. They have 1,007,299 blocks, 32,707 leaders,
5,932 state syncs, 5,085 new Raft ids and 1,442 membership changes.
