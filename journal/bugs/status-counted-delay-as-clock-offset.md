# `status` counted the network delay as a clock offset

**Symptom.** With one clock and a round trip of 200 ms, a follower reported about +0.1 s. Operators are told to watch for 0.5 s.

**Cause.** The offset was the local clock minus the clock in the leader's last message, which could also be a large block.

**Fix.** A relay already measures each link's round trip, and a message carried the longest. Control messages now also carry the sum. A heartbeat's delay is between 0 and that sum,
so half of it is the correction and the uncertainty. Of the last eight heartbeats the least delayed counts, because no round trip shows a wait in a queue. Elections still use the raw offset.

**What failed.** At first every envelope had the field. That one byte on the bulk lane changed the schedules of `TestLoadedPartitionKeepsTheTimeLimits`, whose seeds 12 and 28 went from 2.3 and 2.4 s to a first read
to 3.3 and 3.1 s, while the known issue's seeds 6 and 40 fell below 3 s. The field bounds nothing on that lane, so it is now absent there, and the schedules are as before.
But those tests evidently pin schedules, not a margin: that scenario is at its limit, as its known issue says.

**Tests.** `TestClockOffsetExcludesTheNetworkDelay` in the simulation, with one and two hops, and `TestStatusReportsAClockOffsetWithinItsUncertainty` on real processes.
