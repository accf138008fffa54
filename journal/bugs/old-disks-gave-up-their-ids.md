# Old disks beside a running leader halted the cluster

**Found by** reading, during [the fix for several old disks](several-old-disks.md), and then reproduced in the simulation with the first seed, at 4, 6 and 10 voters among others.

**Symptom.** Half of the voters restarted on older copies of their disks while the leader kept its term. They stayed `joining` for ever, and only `restore` continued.

**Cause.** A heartbeat named a commit index that the replica had acknowledged and its log lacked. The library would panic on it, so the replica gave up its Raft id. A new id needs a commit, and no majority was left.

**Fix.** The replica drops that heartbeat, raises the floor of its start-up check to that entry, and fetches it like any other. It keeps its id.

I had taken the new id for a safety rule. It was none: a replica whose catch-up outran the heartbeat, or whose leader had changed, already kept its id, and [the rules for unconfirmed voters](old-disk-with-odd-voters.md) cover it.
The leader's record of the lost acknowledgements does not stop the commits either. A voter whose record is above the commit index counts for those entries, and any other can fetch up to its record and continue.

**Cost.** None; such a replica no longer needs a change of Raft's configuration. The 3,000 random schedules from seed 201 pass, and so do 60 seeds of this case at each of six voter counts.

**Tests.** `TestHalfOfTheVotersRestartOnOldDisksBesideARunningLeader`. `TestOldDiskRejoinsUnderNewID` became `TestOldDiskCatchesUpUnderItsID`, with the same blocks.
