# `member replace` succeeded while the removed voter was needed

**Found by** an independent test of membership changes on disks with slow syncs.

With syncs of 400 ms on the outgoing one of two voters, stopping it just after the command halted the cluster in 5 of 6 runs.

## Cause

The command waited for any certified block after the change. Blocks that the leader proposed before the change was committed precede the entry that ends
the joint configuration.

## Fix

The status reports whether its root is in a joint configuration, and the command waits for a block after one that is not. The count of changes in the
status is unchanged, because the fault check times a crash by it.

## Tests

`TestChangeTakesEffectAfterTheJointConfiguration`.
