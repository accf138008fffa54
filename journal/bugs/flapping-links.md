# Links whose delay keeps switching held writes

**Found by** the fault check: one `slow-links-flapping` fault on 12 voters failed 18 calls. Neither its seed nor its history was kept.

**It did not recur at first.** Two runs on 12 voters had 44 such faults, and none of 69,455 calls failed. The suspect was [the routing loop](routing-loop-after-slow-links.md), which also lost 54 of 277,000 forwarded writes
in the relay's simulation. `TestFlappingLinksLoseNoWritesOfOtherReplicas` runs the two seeds that had it.

**It needs a flapping leader that stays in office.** I narrowed the injector, in an uncommitted build: the leader is always in the minority, a fault lasts 15 s, the delay is 0.6 to 1.5 s, and it switches every 0.5 to 1.2 s.
`faultcheck run --replicas 12 --memory 256MiB --scale 0.005 --read-rate 50 --write-rate 150 --kinds slow-links-flapping --faults 16 --seed 7` then failed 98 of 65,601 calls, which breaks promise 6. The report's examples were
writes that were refused as `overloaded`, under a delay of 844 ms that switched every 731 ms.

**Cause.** Each stall was below the election timeout, and the leader had one or two round trips between stalls. So it proposed about one window in a period of 1.5 s, and the window had room for 0.75 s of the certified rate.
That rate therefore could not grow to the load. The window never measured a longer delay, because blocks that are certified together after a stall look like blocks that waited for slow execution.

In the simulation, the leader's links stall for 500 to 900 ms, with 100 ms between stalls, under 50 KB of writes a second:

| Change | Longest wait for a block | |
|---|---|---|
| None | 4.9 to 10.0 s | |
| After a stall of 650 ms, followers use that as their timeout for 2 s | 0.9 to 7.0 s | Adds elections, and misses shorter stalls |
| The delay is the age of the oldest uncommitted block | 0.1 s | One pause, or a queue on a link, would raise the horizon to its maximum |
| The horizon covers recurring stalls of commits (**chosen**) | Under 1.5 s | |

**Fix.** The window also sees commits, which slow execution does not delay. After two waits for a commit of over 3.5 block intervals, at most 2.5 s apart, the shorter one counts as the delay, up to 1 s.
A first version added it to the delay. That took a write overload with such stalls to 2.9 s from a proposal to a read.

| Real processes, one run each on 8 shared vCPUs | Before | First version | Final |
|---|---|---|---|
| The command above: failed calls, slowest write | 98, 10 s | 0, 3.9 s | 0, 3.6 s |
| Only the leader, a delay of 750 to 900 ms that switches every 650 to 780 ms; 8 faults, seed 8 | 16, 10 s | 1, 10 s | 0, 3.3 s |
| Those stalls on 4 voters under a write overload: longest time from a proposal to a read | 1.7 s | 2.9 s | 2.8 s |

In the second row, the first two runs shared the cores with each other and with simulations, and the last had them alone. With five clusters on those cores at once, it failed 270 calls, and every version missed 3 s.
The first two stalls can still cause refusals, which probably explains that row's one failed write.

**Tests.** `TestFlappingLeaderKeepsUpWithTheWrites` and `TestOnlyRecurringCommitStallsExtendTheHorizon`.

**Cost.** During a write overload with recurring stalls, the window holds more writes, so a stored write takes about 1 s longer to a read: the last row. That cost was later [removed](stalls-enlarged-the-window.md).
