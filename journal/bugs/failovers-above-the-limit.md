# Failovers that took over 3 s

**Fixed** by [later changes](../failover-writes.md). The seeds below now run in `TestFormerlySlowestSeedsKeepTheTimeLimits` and `TestFailoverOnSlowDisksKeepsTheLimit`.

**Found by** the simulation, and recorded as limits. All figures are simulated, with [the silent relay](silent-relay-kept-its-routes.md) fixed.

| Scenario of `TestTimeLimits` | Over 3 s before | Now | Longest |
|---|---|---|---|
| `slow_leader` | 1 of 1,000 | 0 of 1,000, and 3 of 5,500 | 3.23 s |
| `gradual_partition` | 2 of 144 | 0 of 150 | 2.92 s |
| `busy_minority` | 2 of 320 | 2 of 320, and 3 of 1,500 | 3.51 s |

Other fixes have changed the schedules since the first column, so its differences may be chance.

## Slow links at the largest minority

Another 9,000 random schedules (`-run Random -seed 20000 -schedules 9000`) missed no limit. In the three seeds of `slow_leader`, a pre-vote passes and its vote fails, which costs a term of 1.3 s. In the two that
I traced, the leader's links are just beyond the tolerated delay, and a voter that the quorum needs accepts more of its blocks between the pre-vote and the vote.

| Attempt | Over 3 s of 5,500 |
|---|---|
| The baseline waits 3.1 s for a campaign, not 2.6 s | The same 3 |
| A voter without a lease accepts no prompt append for 500 ms after it has granted a pre-vote | The same 3 still fail |
| No voter does, even if its lease has returned | 2: seed 1089, and now 3562 |

None is a measurable gain, so no rule was added.

## A busy minority

In seed 199, a voter that runs for 3 ms between pauses of 490 ms campaigns first. Its pre-vote postpones the others, and it wins a second later. It must then be replaced too.

**Attempt.** A pre-vote that shows a pause or a slow link postpones nobody. That fixed seeds 181 and 199 and broke 581, which leaves 2 of 1,500. It is no measurable gain, and on an overloaded fleet it would remove the
rule that keeps all voters from campaigning at once. Not kept.

## Slow disks

With writes of 250 to 500 ms on every disk and round trips of 80 ms, all of 200 failovers take over 3 s, with a median of 3.5 s and a maximum of 4.8 s. After the timeout of 1 s, the candidate's term, the votes, the first
block and the record of signed headers are written one after another.

**Attempt.** The candidate sends its requests while it writes its term. The median falls to 3.13 s and the maximum to 3.36 s, but 179 of 200 still miss. It would also need a new rule that keeps a crash from letting one
replica lead a term twice. Not kept. The other writes are what makes a vote, a block and a signature durable.
