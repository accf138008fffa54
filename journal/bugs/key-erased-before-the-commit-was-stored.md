# A removed voter erased its key too early

**Found by** an independent test of membership changes on disks with slow syncs.

With syncs of 300 ms, all replicas were killed as the outgoing key disappeared. In 3 of 14 runs, the two remaining voters restarted in the joint configuration and
waited for that voter for ever.

## Cause

A certificate of a later block was taken as proof that its signers had stored the new configuration. The write of its commit index was only queued.

## Fix

A node hands no further block to execution while that write is pending. This costs one log write of delay at each change of Raft's configuration. The
consensus simulation drives the core directly, so it does not have that delay. The script then passed 12 of 12 runs that reached the crash.

A test of the fix replaced the leader of four voters with syncs of 200 ms. The longest time without a certificate rose from 2.1-2.4 s to 3.1-3.3 s, in three
runs each. That misses the limit of 3 s, and the fix stays, because the halt was worse.

## Tests

`TestBlockIsDeliveredOnlyAfterItsConfigurationIsDurable`.
