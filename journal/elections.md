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
