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

## A backup from before a membership change

The epoch cannot be skipped in the same way, because only the old quorum can certify a transition. At first such a backup was refused. That
included backups from before the addition of a non-voter, which changes no epoch.

| Option | Verdict |
|---|---|
| Refuse only across changes of the voters | Replacing a dead machine would still void every backup, at the moment when one is most likely needed |
| Let the old voters certify the transitions again | Removed voters have erased their keys |
| **Keep each epoch's last certificate in `members.json`** | Chosen. The signer sets follow from the changes, so an epoch costs about 400 bytes |

The restore writes the roster's changes into the restored state, which then has no certified root until its first block. Hosts with different
rosters would restore different states, so a digest of the state root and the voters joins the restore height in the id that peers compare.
