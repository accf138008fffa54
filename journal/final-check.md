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

## The check after the fixes of 39b53940

A model that wrote none of the code ran an extended history checker on the unchanged binary of **ba08a2c3**. **It found no lost write, no wrong answer and no missed time limit** in the 15 runs that gave a verdict:
152,505 answers, 305,407 applied writes, and no failure among 315,740 calls with a quorum. Each scenario gave one verdict, so rare bugs can remain.

### Method

The checker, which is not in this repository, runs replicas as separate processes behind proxies, and records each call of the Go SDK. It replays the receipts in a model of its own, and compares the answers, rejections, change stream, watches and exports with that.
It also checks the sessions' heights, the roots' ages, the two limits of 3 s, the recovery within 60 s, the resident memory, the logged errors and `proofjoin check`. A self-test altered the record once for each of 12 rules, and each rule failed.

The load was 100 to 300 writes/s, plus the floods, and about 100 reads/s, so the runs say little about time limits near the capacity. Up to two runs shared five vCPUs of a busy guest. Each replica had 128 MiB of `memory`, or 256 MiB in the floods.
The state started at 156 MiB on disk with 250,000 posts, and at 193 MiB with 300,000. **So it exceeded `memory` in the seven runs with 250,000 posts or more**, and not in the others. A run starts with four voters unless its row says otherwise.

| Faults | Posts | Answers | Applied writes | Calls with a quorum | Longest from a proposal to a read, s | Longest without a new height, s |
|---|--:|--:|--:|--:|--:|--:|
| Random kills, pauses, partitions, slow links, and empty or old disks, also in membership changes and a backfill | 300,000 | 13,312 | 41,078 | 36,831 | 1.5 | 1.0 |
| Five voters: damaged and lost segments and logs, paused sync sources, a dropped collection, an import and an export | 250,000 | 32,240 | 107,100 | 122,441 | 2.3 | 1.4 |
| Partitions of a minority, which received 1,066 writes; a kill of all; old and empty disks of the acknowledging voters; a rolling restart | 400,000 | 7,173 | 13,721 | 14,407 | 1.7 | 1.1 |
| 8 power losses of one or all replicas, on a FUSE disk that drops unsynced changes | 300,000 | 3,696 | 7,236 | 3,812 | 0.5 | 1.0 |
| Full disks on one or all replicas, with kills | 300,000 | 5,232 | 8,054 | 1,994 | 0.2 | 1.0 |
| A backup under load, and its restore on all replicas | 300,000 | 2,856 | 2,085 | 3,095 | 0.1 | 1.1 |
| A proxy alters responses | 300,000 | 6,546 | 5,018 | 7,605 | 0.8 | 0.8 |
| 22 power losses, also in membership changes and a drop; slow and hung disks | 100,000 | 16,037 | 25,393 | 23,306 | 1.1 | 1.1 |
| Full disks in purges, membership changes and an import | 100,000 | 14,184 | 24,165 | 17,861 | 1.4 | 1.3 |
| One account floods with batches, and with large and small writes | 100,000 | 9,966 | 14,769 | 21,564 | 1.5 | 1.1 |
| 13 voters, with random faults | 30,000 | 10,427 | 14,027 | 15,986 | 1.2 | 1.2 |
| Three voters and two non-voters, with 10 power losses | 30,000 | 8,685 | 12,653 | 8,566 | 1.4 | 1.2 |
| Ten non-voters, with random faults | 20,000 | 9,543 | 11,617 | 16,602 | 1.1 | 1.8 |
| Single files are damaged, missing or old | 20,000 | 8,582 | 13,936 | 15,186 | 1.4 | 1.3 |
| None, for the self-test | 20,000 | 4,026 | 4,555 | 6,484 | 0.1 | 0.1 |

- The oldest accepted root was 4.6 s old, and the slowest replica served 33 s after its fault. In the floods, a write of the recovery key or of another account took at most 1.2 s.
- The proxy flipped a bit, omitted or repeated bytes, or sent an earlier response, 3,762 times. The client refused 3,759. It accepted three earlier responses, and those answers equal the model. It accepted all 619 of the control.
- A separate check killed four loaded replicas of 39b53940 with a log to replay and unfinished jobs, and started this binary. Seven exports equal its model: of the upgraded cluster, a backup of each binary, three states of an archive, and going back.

### Limits of the result

- **The time limits and the 99.9% exclude each call and block that overlaps a time without a quorum of serving voters.** That includes the replay after a restart of all, and any time in which all disks are full.
  An earlier run of the first scenario, before the last fixes, failed 282 of 62,077 calls after an outage of 13 s. The faults are random, so this pass does not show that such an outage now meets the limit.
- **The first run with 100,000 posts and power losses gave no verdict.** The checker hung while it unmounted a disk, of which another program's mount namespace held a copy. It restarted no replica, reported that a promotion had no effect, and was stopped.
  The table has a second run, in a namespace of its own. The run with 8 power losses stalled at the same step for 79 s, with all replicas stopped. Two more starts ended at once, on a port in use.
- After injected damage, the checker accepts logged errors and a failing `check`. Two replicas failed it for corrupt records about 25 s after their segments were damaged, and one in the run with damaged files. So the runs do not show that the scrubber repairs all cold damage.
- No replica lied, and no clock was wrong. The proxy does not know the proof's format, so it forges no well-formed proof.

### The promises

**Checked by these runs:**

- All six of [promises.md](../docs/promises.md), with reads from replicas that were cut off, saved sessions and `NoncePerRead`.
- Durability across power losses and empty, old, damaged or full disks; atomic writes with one outcome; state syncs that are interrupted.
- Feeds with and without the join index, counts, sums, merged timelines, cursors, conditions, unique indexes, updates and bounded increments; large and deferred writes.
- Recovery, resident memory, rolling restarts, and fairness beside one account's flood.
- Membership changes, backfills, drops and account deletions under faults; the completeness of the change stream, and the answers of watches.
- Backup, restore, import and export; an archive's newest state and an exact height; the upgrade from 39b53940, its Go SDK, and going back.

**Checked only by another independent test, by a model, at e0729b51,** before the last fixes of the purge on a full disk and of the write queue. It ran each scenario once or a few times, and found no bug:

- Permissions, roles, revocation, recovery keys, write rules, quotas and external signers in Go; the peers' TLS, admin credentials and key files.
- Refused membership and schema changes, `--lost-voters`, unique indexes over duplicates, and foreign or unknown data directories.
- Expiry, the stream's retention, and the erasure of takedowns and dropped data, with shortened intervals.
- A query's order across index changes, a client's reaction to two histories, and the witness.
- `/ready`, TLS reloads, the limits of sizes, work, connections and HTTP/2, isolation from one client, a slow voter and a slow uplink.
- Overloads, with two reservations. A replica kept 80% of its read capacity, but at `max_connections` some excess requests failed without `overloaded`. The refusal of excess writes within 1.5 s was not confirmed: its p99 was 1.7 and 2.0 s on saturated cores.
- At 035942e2 only: the disk space for a document, and the commands' memory with small documents. The replacement of a leader with false timestamps was checked only by the project's own `faultcheck`.

**Checked by neither,** although other tests searched some of these for bugs before the last fixes:

- The TypeScript SDK, the mobile SDKs, session storage, cached pages and the outbox.
- Lying voters and non-voters, wrong client clocks and suspensions; compressed responses, and queries that use activity sets.
- The 22 s of followers and watches, `--position-file`, the learning of new endpoints, and the share of the capacity that background jobs take.
- That a sync fetches only the difference; linked or mounted state directories; closed log pipes; the log's 90 minutes, and the default times of erasure.
- `--allow-loss`, a killed restore, staging clusters, and imports that resume after a move or a restore.
- Archives in S3, with damaged objects, races or kills, their retention, `--until-time`, and erased text in snapshots.
- Upgrades from releases before 39b53940, their SDKs, and that releases refuse each other.
- The brief's scale: 60 replicas, 150,000 feeds/s and 20,000 writes/s. [fleet.md](../docs/fleet.md) has the project's own runs.

### Promises that are narrower than in 39b53940

A comparison of the main pages of both versions found none that has gone. These have new exceptions:

| Promise | New exception |
|---|---|
| A write is visible within 3 s | It is now stated from the proposal, and without `PreferVerifiedRoot`. A change of the voters on slow disks, or a quorum that needs a lagging voter, can miss it |
| 80% of the read capacity in an overload | 58 to 83% for large queries, and 39 to 55% for large bodies |
| One client breaks no promise for the others | A flood that fills the connections |
| Excess writes are refused within 1.5 s | Dozens of replicas, short timeouts, or a backlog that grows slowly |
| A full disk keeps the reads | A replica answers nothing during a restart to free space, whose purge has no time limit, or if it starts behind with nothing to free. A sole voter's reads can fail during a backup |
| The memory of `backup` and `restore` | Very large states, and index entries of megabytes |
| 350 B of disk for a document | Parity adds 6 to 10%, and there are two reserve files |
| A takedown's bytes are erased in time | An archive or a lagging peer that holds the log, and text in or beside a leaf that cannot be repaired |
| A restore from an archive repeats later takedowns | One that an earlier restore undid, or one of 39b53940 or of an import whose collection was dropped |
| `--position-file` repeats at most one page | Two after a power loss |
| `ListUnresolved` lists the writes without a returned outcome | Only the last 64 of those that had no `Wait` |
