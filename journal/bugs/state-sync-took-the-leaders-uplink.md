# A state sync took the leader's uplink

**Found by** an independent test of recovery. With uplinks of 50 Mbit/s, of which the writes took 60% at the leader, 30 to 40% of the writes failed while a new non-voter synced.

**Cause.** The leader was one of the sources, and 16 connections for chunks competed with its three for blocks.

**Fix.** The leader marks its answer, and serves [one chunk at a time](state-sync-skipped-the-nearby-leader.md) unless it is the only source.

**Test.** `TestLeaderServesOneChunkAtATime`.
