# The independent check of the new store

The node store, repair, the incremental sync, the purge by fingerprint, archives and rules version 4 had only been tested by their authors. This check used tools that predate them and are not in this repository:
four checkers with reference models of their own, and 61 scripts that each reproduce a bug of bbfbd88 or 57db603. A model that wrote none of the code adapted and ran them.

**It found no lost write and no wrong answer.** It found one bug, in erasure: [a purge ended before its removals were durable](bugs/purge-ended-before-its-removals.md).

All runs had their files in memory, on 19 vCPUs that other tests shared, with a load average of 50 to 200. So they say little about time limits. Every check ran at 869ed80d, and those marked * again with another seed at 46f01588.

**On the final code, 69f0e6fe, 85 of the 86 checks passed again**, time limits included. The other is the upgrade from bbfbd88 in a backfill, and gave no verdict in two attempts: on the less busy machine, that release finished its backfill before the kill.

## The checkers

Each has four voters, except the state model, which has two. The figures are of one run.

| Checker | Faults | Compared | Result |
|---|---|---|---|
| Power loss | A FUSE disk drops unsynced sectors and directory changes: 20 losses, and periods of ENOSPC, EIO and EMFILE | 4,125 answers, 14,212 applied writes | Passed |
| History* | Partitions, kills, an old and an empty disk, a backfill, a replacement, account deletions | 8,101 answers, 20,454 applied writes, the change stream and watches | Passed |
| The same, in repairs and syncs* | Flipped bytes on one and on all running replicas, and 13 power losses, some during a repair or a sync in place | 14,135 answers, 21,458 applied writes | Passed |
| The same, in purges | A purge every 3 s, 9 power losses, ENOSPC and EIO | 9,865 answers, and the files after each loss with the texts that were taken down | Passed after the fix |
| The same, with an archive | Killed `archive` commands; three restores, two of them between snapshots | Each restored export with the model at its height | Passed |
| The same, larger than memory | 250,000 posts in 128 MiB, with activity sets; kills, a long pause, an empty disk | 7,779 answers, 14,394 applied writes | Passed |
| State model* | Random schemas, changes of them, and restarts, with four seeds | About 5,700 queries, and merged timelines while activity sets are built and dropped | Passed. Up to 8% of the queries were refused, for a height that was not retained or a count without an index, and not compared |
| Large state | 230 MB in 128 MiB: kills, an empty disk, flipped bytes, a sync from a damaged source, a purge | 8,596 answers, 47,461 audited writes | No violation; it missed time limits |

**The runs at a load average near 200 missed time limits**: up to 46% of the calls failed, mostly writes that were refused as `overloaded`, and a write took up to 13 s to reach a read. The first four rows, the sixth and the upgrades did so at least once, and passed when the load fell.
Three early runs were inconclusive, because the checker gave up on the outcomes of a backlog after 40 s. It now waits 115 s, and counts a write beyond 5,000 open ones as failed.

| Adaptation | Reason |
|---|---|
| A schema change names its revision, and a lookup by a unique index says `one` | Without it, the state model passed while 8 of its 10 changes were refused |
| The FUSE disk has `fallocate`, and renames between directories, which it keeps atomic | The store preallocates, and moves a replacement into place |
| Damage goes into the written part of a segment | The rest is preallocated |
| The large state is a tenth of its default, and its loads last 30% as long; each replica must pass `check` afterwards | Time and shared cores. Its overloads, rolling restart, slow replica, three minutes down, backup and steady load were not run |

Each checker can still fail:

| Seeded fault | Reported |
|---|---|
| The disk ignores the syncs of the log | No replica serves again |
| All disks return to an earlier copy | History: forks, wrong answers and a wrong final state. Large state: its audit fails |
| The record is altered once for each of 12 rules | That rule |
| The state model omits one write in 50 | A wrong page |
| The search of the files also expects ordinary deletes to be erased | 51 and 60 files. It first found none, because the account deletions of that workload make each purge rewrite whole trees. The purge run therefore has only one |
| The new binary replays a release's log by the current rules | No replica serves again |

## Upgrades

The history checker was built with each release's SDK, and ran on that release's replicas. In a backfill or in the deletion of 50,000 posts, it took a backup, stopped one replica and killed three.
The new binary then started on FUSE disks, which lost power up to three times in each migration: early, in the middle, before the rename of the checkpoint, or in the removal of the old files.

| Release | Running job | Acknowledged writes only in the log | Heights of the four checkpoints |
|---|---|--:|---|
| cc41a0b | Backfill | 171 | 81 to 99 |
| bbfbd88 | Backfill | 561 | 137 to 177 |
| bbfbd88 | Deletion | 1,278 | 0 to 118 |
| 57db603 | Backfill | 265 | 83 to 107 |
| 57db603 | Deletion | 239 | 204 to 220 |

All five passed, and the first and the last again at 46f01588:

- Every answer of the old SDK, before and after, and the final export equal the model. The job finishes.
- The old and the new `check` print the same root for a killed replica's checkpoint.
- The replicas with older checkpoints replay what the release executed on the others, and all serve under one certificate without a state sync. A direct comparison failed: an upgraded replica serves no replayed height, and replays nothing without peers.
- The backup restores, finishes its job, and exports the model's documents at its height. A restore changes the root, so that was not compared.
- The old `serve` and `check` refuse the migrated directory, and change no file.
- The old command verifies a feed and a sum, and creates an account. **Only that of 57db603 writes documents**; the two earlier ones are refused, as [upgrading.md](../docs/upgrading.md) says.

## The reproductions

All 61 pass, as do four variants. Fourteen had failed in their set-up or timed out. **Two more had passed without reaching their bug**, because they took the refusal of a missing revision for the fix.
Each of those sixteen was adapted, and shows its bug on bbfbd88 again.

| Scripts | Adaptation |
|---|---|
| Four that change a schema | They name the revision. The one for cursors also changes an index that its query names |
| Two that grew a cluster of one voter, which is now refused | 57db603 grows one before an upgrade; the other has two voters, and four |
| A killed import | It watches the count of documents, because there is no checkpoint file, and compares the export |
| A purge of a segment's tail | A directory in place of the next manifest blocks the checkpoint |
| A lost voter during a purge | The purge no longer copies the state, so the voter is killed at once. The others' purges end about a minute after its sync, with its lease |
| An unreadable sector | It uses the adapted power-loss checker |
| Six for TypeScript | The package is installed beforehand; two use the current forms of `json` fields and of order |

One script, for an expensive write of arrays, failed once at a load average of 200, with a delay of 12 s, and passed in the next run.
