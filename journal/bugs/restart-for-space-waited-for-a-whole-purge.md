# A restart for space waited for a whole purge on a disk with room

**Found by** an independent test, by a model. It came with [the purge before the replay](restarts-for-space-ended-purges-and-backups.md), so no release has it.

**Symptom.** One voter had 2 GB on ext4, and a purge of whole trees was due. Its disk was full for 0.2 s, and then had 1 GB free. The next receipt took 17.8 s in place of 3.9 s.

**Cause.** Every restart for space ran the due purge before it opened consensus, whatever was free. And a purge without old snapshots ignored its context while it zeroed records.

**Fix.** The restart skips that purge, or cancels it, once the log's disk takes the largest block and the state's disk is not nearly full. The purge stays due, and runs beside the writes.
`IsNearlyFull` compares the free space plus the garbage with the garbage that the cleaner allows plus its working space. A purge checks its context before it zeroes each segment.

| Option | Result |
|---|---|
| Purge only if the disk was full at the restart | A restart for garbage starts at once, so space that returns a moment later would not count. Not built |
| Compare only the free space | The restart has just freed garbage and its reserve, so a disk that stays nearly full could seem to have room each time. Not built |
| A timeout | A longer purge would never finish. Not built |
| Cancel without the check before each segment | My first version. The purge continued for 10 s after the space came back |

One run each, on three busy cores:

| State | Disk | Result |
|---|---|---|
| 2 GB | Full for 0.2 s | A receipt 4.5 s after the space came back |
| 2 GB | Full for 5 s, and freed during the purge | The purge ended within 0.1 s, a receipt came after 2.8 s, and the purge then finished beside the writes |
| 82 MiB | 20 MiB free, under overwrites for 30 s | 6 restarts, 4 finished purges and 1 failed one, no taken-down text left, and at most 3.8 s without a receipt |
| 82 MiB | 110 MiB free, likewise | No restart, and 5 purges |

**Cost.** A disk below that room still keeps its replica out for a whole purge, even if another program had filled it only for a moment. Voters whose disks fill together can do so together.
A disk that another program fills again and again, more often than a purge takes, interrupts each purge.

**Tests.** `TestRestartOnADiskWithRoomDoesNotWaitForThePurge` and `TestRestartForAFullDiskRunsTheDuePurge` in tests/operations; `TestCanceledPurgeZeroesNoFurtherSegment` and
`TestIsNearlyFullFollowsTheSizeOfTheDisk` in internal/store/nodestore. Only the second row above shows space that returns during the purge.
