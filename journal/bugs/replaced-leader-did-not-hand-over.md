# A replaced leader did not hand over on slow disks

**Found by** an independent test of membership changes on disks with slow syncs.

With syncs of 200 ms, `member replace` of the leader left 3.1 to 3.3 s without a new root.

## Cause

The report blamed 763ae46, which waits for the stored commit of each configuration. A trace of every replica's status showed a larger cost: the leader was still in office when its removal was
committed. The others waited for an election timeout, and their first election failed.

A transfer has 500 ms, and a log write took 400 ms, because it has two syncs. The candidate first had to store the leader's last entries, and then its new term. So the leader gave up and proposed its own removal.

## Fix

A leader that is losing its vote stops proposing, and starts the transfer only when a voter has stored its whole log. The wait of 763ae46 is unchanged.

| Build | Longest time without a new root, s | Greatest age of the newest root, s |
|---|---|---|
| bbfbd88, whose log writes have one sync | 1.3 | 2.1 |
| Before | 2.1, 2.9, 3.0, 3.3 | 4.5 to 5.2 |
| After | 1.5 in five runs | 3.3 to 3.6 |

## Cost

None was measured. The candidate's new term must still be stored within 500 ms, so by the code, syncs of 250 ms or more still lead to a [failover](failovers-above-the-limit.md).

## Tests

`TestReplacedLeaderHandsOverOnSlowDisks`, in which 19 of 20 seeds failed before.
