# One large write on narrow links deposes every leader

Fixed by [splitting the write](../split-writes.md). An independent test of flow control found it; bbfbd88 has it too.

**How it shows.** Each replica's uplink has 10 or 15 Mbit/s with 4 voters, or 30 Mbit/s with 7. One write of ten documents of 99 KB causes 3 to 7 elections
and times out. The same documents as ten writes succeed without an election.

**Cause.** A block may exceed the window by one write, and no later block commits before it. If its copies need over 1.4 s on the leader's uplink
(`stallTimeout` plus `BlockGap`), the followers replace the leader, and the block is lost. The next leader commits its empty first entry, which ends the
backoff of failed terms, and then gets the write again.

**Attempts.** Both give the next leader more time if the last one was heard but committed nothing. Neither delays the replacement of a silent leader.

- A: the limit doubles with each such term, up to 5.6 s, for the next 10 s.
- B: the limit is 2.55 s, and only for a stall that starts within 1.15 s of such an election. That was meant to keep even a failed term below 3 s.

Replica processes behind throttling proxies, under 20 small writes a second, with four clusters at once on 3 vCPUs. Each cell has the runs in which the
write succeeded, the elections, and each run's longest time without a new height.

| Voters, uplink | Unchanged | A | B |
|---|---|---|---|
| 7, 30 Mbit/s | 0 of 2; 6; 1.6, 1.6 s | 1 of 1; 1; 1.7 s | 3 of 3; 1; 1.8, 1.8, 1.9 s |
| 4, 15 Mbit/s | 0 of 2; 6; 1.6, 1.6 s | 1 of 1; 1; 1.8 s | 3 of 3; 1; 1.7, 1.9, **3.2** s |
| 4, 10 Mbit/s | 0 of 2; 5 to 6; 1.6, **3.1** s | 1 of 1; 1; 2.6 s | 1 of 3; 1 to 4; 2.6, 2.7, **4.2** s |
| 4, 5 Mbit/s | 0 of 2; 3 to 4; 1.7, 2.1 s | 0 of 1; 2; **4.9** s, and a small write failed too | 0 of 3; 3 to 4; 1.6, 2.7, **4.3** s |

**Why neither was kept.** No root is certified while the followers wait for the block. So a longer limit only lowers the bandwidth at which the write fails,
and near that bandwidth one client's write then breaks promise 6 for all clients. A fix has to send a large write to the followers before a block names it,
while other blocks commit. That is a new part of the peer protocol, and was not tried then.

**Tests.** `TestLargeWriteOnNarrowUplinksCausesNoElection` on real processes, and `TestLargeWriteOnNarrowLinksKeepsTheLeader` in the consensus simulation.
