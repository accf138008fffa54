# The height after a restore

A restored cluster keeps its id, and installed clients refuse a height below one that they have seen. It must therefore resume
above every height that it ever signed, after the disks that knew that height are gone. Nothing here was measured.

| Option | Verdict |
|---|---|
| Read the records of signed headers | They are on the lost disks |
| The backup's height plus a constant | A second restore from the same backup repeats heights, with other states |
| The backup's height plus the elapsed time divided by the shortest block interval | Has the same flaw, unless the rate exceeds that of real blocks by a wide margin |
| **The Unix time in milliseconds** | Chosen |

Blocks are at least 20 ms apart, so a cluster's height falls ever further behind the millisecond clock, whenever it started and
however often it was restored. The value needs no state, and fits a JavaScript number. It relies on the clock of one machine at
one moment, so `restore` refuses a height below the backup's own time or an earlier restore's. A test restores one backup twice
under a session that has seen both earlier lives.

A replica that missed the restore still has valid keys and an old Raft log, whose terms and indexes would collide with the new
log's. So the restore height is stored in `members.json` and is part of the id that peers compare when they connect.

The epoch cannot be skipped in the same way, because only the old quorum can certify a transition. A backup from before a
membership change is therefore refused, instead of producing a cluster that some clients reject.
