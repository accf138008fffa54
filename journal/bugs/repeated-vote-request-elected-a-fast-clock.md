# A voter whose clock was 1.3 s ahead won an election

**Found by** an independent test of wrong clocks.

**Symptom.** The leader of four voters got SIGTERM and transferred to that voter. It won 0.8 s later, stamped blocks that the others refused, and no height followed for 3.5 s.

**Cause.** A candidate repeated its request every 200 ms with its first clock reading, so each copy appeared less far ahead, until one was accepted.

**Fix.** Each copy has a new reading. A pre-vote also states its age, because campaigns are ordered by their starts.

That alone left a failover of 3.2 s in 1 of 60 simulated runs: the transferee's new term still deposed the leader. So a voter ignores a transfer if its clock is over 500 ms ahead of the leader's,
and the leader next tries another follower. All would ignore a leader whose own clock is behind, so a second transfer of a term is exempt. The longest of 180 runs now takes 0.55 s.

**Cost.** A leader whose clock is 0.5 to 2 s behind transfers 0.5 s later. A pre-vote and a transfer each have one more field.

**Tests.** `TestRepeatedPreVoteHasTheCurrentClockAndItsStart` in internal/replication/consensus, and `TestTransferElectsNoFastClock` in its simulation.
