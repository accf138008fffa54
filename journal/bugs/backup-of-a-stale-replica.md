# `backup` used a replica that was behind

**Found by** an independent test of backup and restore.

**Symptom.** Replica 0 missed 9 of 10 posts and was restarted, with or without a link to its peers. `backup` of the cluster directory
exited 0 with 1 post, while the other three served.

**Cause.** The command took the first replica that answered, and a replica that does not serve supplies what it has on disk.

**Fix.** The command asks the local replicas and every member's client endpoint for their certified heights, orders the local ones by
height, waits up to 10 s for one to reach the greatest, and refuses a state below it. That also covers `--dir REPLICA` on a replica that is
cut off from its peers but not from their client ports. `--allow-loss` accepts the older state.

An independent test of this fix showed that a survivor which was restarted without a quorum reports no certified height, and so lost to a stale one. The status
now has `backup_height`, the newest root that a replica can supply.

A limit on the root's age was rejected: after the loss of a majority, the survivor's root is old and is still the newest that exists, and
the documented recovery must work without a flag. The command cannot tell that case from a host that reaches no member at all.

**Cost.** One status request for each member, so up to 3 s more when a member's host does not answer. A status is unproven: a member
that reports a false height makes backups fail until it is removed or the flag is passed.

**Test.** `TestBackupDoesNotUseADisconnectedReplica`.
