# A second membership change disconnected a voter that the first needed

**Found by** an independent test of membership changes on disks with slow syncs.

`member remove` of a non-voter ran during a `member replace`, and all replicas were killed. After the restart they refused the outgoing voter as a peer, and
waited for its vote.

## Cause

A starting replica takes every certified change but the last as settled. Nothing kept a command from recording a change before the previous one had taken effect.

## Fix

A command first waits for that, and its condition on the membership document excludes any change in between. That costs one block for each command.
Counting fewer changes as settled was rejected, because removed members could then connect after every restart. Commands of earlier releases can still overlap.

A test of this fix found that the wait asked one member at a time, so ten silent ones of 22 used up its 30 s, and could not be replaced. Its requests now overlap.

## Tests

`TestNoChangeIsRecordedDuringThePreviousOne` and `TestSilentMembersDoNotHideAChange`.
