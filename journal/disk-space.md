# Space on a nearly full disk

## Problem

Replicas with equal disks fill them together. A replica that had garbage and an old log to drop still stopped for good, because freeing space takes some: the cleaner copies before it removes,
the checkpoint that removes a segment first writes every unsaved leaf, and the log starts a segment before it deletes others. Two earlier fixes had only limited the cleaner.

## Design

1. **One account** (`diskSpace`). The free space is that of the file system, less the unsaved leaves and the partitions that the waiting segments make the next checkpoint rewrite. The cleaner, a purge and the merge of leaves spend from it.
2. **What can be recomputed yields:** old heights, preallocation, and the log before the checkpoint. A commit waits for a checkpoint before that stops fitting.
3. **A restart is the guarantee.** A store that has just been opened has no unsaved leaf and no reader, so a pass needs space only for its own copies. A reserve file keeps that space from all other writers, other programs included.
   A restart that frees less than 1 MiB is not repeated for the same garbage.

The first two only make the third rare. No estimate has to be exact.

| Option | Result |
|---|---|
| Only the account | Another program can take the last byte, and a follower cannot refuse blocks. Not built |
| Punch holes in dead records | It needs no copy, but invalidates the parity of every stripe that it touches. Not built |
| Let the checkpoint stop rewriting partitions at a budget | Each checkpoint could spend half of the rest and free no segment. Not built |
| Count each partition in a selected segment whole | [Tried earlier](bugs/cleaner-filled-a-nearly-full-disk.md#open), and too high. The estimate now follows the writer: the later records of the chain, and the first only if it is rewritten |
| Restart only to gain 8 MiB, the largest block | My first version. A voter with 25 MiB live on 40 MiB stopped for good after 18 batches, with 7 MiB of garbage. With 1 MiB it took all 100 |
| Serve the stored root at a start on a full disk, without consensus | An old copy of the disk would answer before it has caught up |
| Lend the log's reserve to a replica without a state | Its state sync spent it |
| Reopen only consensus when space returns | It would spare the reads of the restart. Every stage of the pipeline holds the node, so it was not built. That restart no longer pauses for a second first |

## After the disk is freed

A replica runs from memory while its checkpoints fail. The overdue checkpoint must fit beside all that it replaces, which a replay with smaller checkpoints need not. So the replica restarts if both hold:

- The free and the unlisted bytes suffice to clean the last checkpoint. After a replay that made no checkpoint, they must have grown by that much.
- The latest state fits: its garbage exceeds its unsaved leaves, at the compression that earlier leaves had.

| Option | Result |
|---|---|
| A failed checkpoint deletes what it wrote | The next attempt is at least as large, and evicted leaves have no other copy. Not built |
| Stop execution at the first failed checkpoint | The overdue checkpoint stays small, but a disk that is full for a moment stops writes, and a follower's roots age. Not built |
| Count all unlisted bytes as a gain | A disk that is too small for its insertions would restart for nothing. Not built |
| Only the restart | My first version. With 172 MB of state, 98 MB of overwrites and 34 MB freed, the replay passed all blocks before it [could checkpoint](bugs/freed-disk-never-resumed-writes.md), and writes stopped |

## Measurements

One voter on a tmpfs, with batches of overwrites of random documents, each with a timeout of 6 s. One run each, on a loaded machine. "Before" is 9e84cc87.

| Live; disk, MiB | Batch | Before | After |
|---|---|---|---|
| 285; 370 | 40 of 45 KB | Stopped after 23 | All 100, with no error and at least 13 MiB free |
| 114; 200 | 5,000 of 100 B | | All 60, with no error |
| 25; 40 | 100 of 8 KB | | All 100, with 7 restarts and 7 timeouts |
| 285; 320, with the log on another disk | 100 of 45 KB | All 60 from memory, while its checkpoints failed | All 60, with 5 restarts and 3 timeouts |

The last row is a cost. The former version ran without checkpoints until its cache was full of unsaved leaves, and could not have continued after that (from the code).
A restart freed 23 MB there in 0.7 to 0.9 s. One for 700 GB would free a 32nd of that, and take minutes (calculated).

These runs have one voter unless stated, documents of 8 KB, writes of 100 overwrites, and the log on another disk. One run each, on four busy cores. No write failed in any, and the longest pause was 4 s.

| State; disk, MB | Load | Without the replay's gain | With it |
|---|---|---|---|
| 172; 240 | Full for 120 writes, of 70 s | Stopped in 3 runs of 3 | 474 writes, 2 restarts |
| 172; 206 | The same, of 120 s | | Over 400 writes, **18 restarts** |
| 86; 129, four voters | Full for 70 writes, of 80 s | | 371 writes, 6 restarts each |
| 86; 107 | Edits of one field for 70 s, and no other program | Stopped after 113 writes | 320 writes, **19 restarts** |
| 52; 57 | Full for 60 writes, of 60 s | | 408 writes from memory, no restart and no checkpoint: 5 MB is too little to clean |

The many restarts remain open. Commits wait for the cleaner only during a pass, so they fill a small room while it waits for a checkpoint. Each of those restarts advances the checkpoint.

## Removing the restarts

One voter on a tmpfs, with its log on another disk, took writes of 100 random overwrites of 8 KB in a closed loop. A purge was due each 5 s. One run each, on four busy cores.

| State; disk, MiB | Version | Time, s | Writes | Restarts | Longest time without a receipt, s | Purge | Backup |
|---|---|--:|--:|--:|--:|---|---|
| 82; 102 | 0afaa1d2 | 30 | 329 | 8 | 3.1 | None | Failed |
| 664; 764 | 0afaa1d2 | 30 | 599 | 7 | 7.9 | None | Not run |
| 666; 832, with the log | 0afaa1d2 | 30 | 1,486 | 0 | 0.3 | Finished | Not run |
| 329; 378 | Commits wait for the cleaner | 20 | 378 | 6 | 4.0 | None | Not run |
| 82; 102 | Chosen | 40 | 633 | 48 | 7.8 | Finished | Finished |
| 329; 378 | Chosen | 40 | 719 | 23 | 6.6 | Finished | Finished |
| 82; 98, one of four voters | 0afaa1d2 | 30 | 400 | 8 | 0.2 | None | From the cluster |
| The same | Chosen | 40 | 532 | 64 | 0.2 | Finished | From the cluster |
| 82; 90, and 45; 59 with documents of 100 B | Both | 30 to 40 | | 1 to 3 | 2.3 to 5.2 | None | Refused, with the remedy |

In the last row a restart frees under 1 MiB, so no checkpoint fits again. Such a disk is full, and needs more space.

| Option | Result |
|---|---|
| [Each commit waits for a pass and a checkpoint](prototypes/commits-wait-for-the-cleaner.patch) while the garbage exceeds its limit | The disk still filled. A pass freed 0.4 MB, and a commit made 0.8 MB of garbage. A second pass needs the space of the first, which returns only when two later heights have replaced the served ones. So a commit waits for its own successors |
| Release those segments under the served roots | Their readers and the next block's execution may hold a location in them, and would take the failed read for damage. Not built |
| The leader proposes only empty blocks until its cleaner has caught up | Those would free the space, at about 0.4 MB for three blocks here (calculated). But one leader's disk would limit the whole cluster, and no follower would be protected. Not built |
| A purge stores its progress | It also needs space, which the writes take first. Not built |
| **Keep the restart, and [let a purge and a backup survive it](bugs/restarts-for-space-ended-purges-and-backups.md)** | Chosen. It changes nothing on the path of a commit |

The restarts remain open. They also end each pass of the scrubber, which starts at a random segment after one `checkpoint_interval`, so it reads nothing while they are more frequent than that.

## A backup on 2.7 times the state

With the log on the same disk, and a backup of 38 s under those overwrites, 329 MiB on 889 MiB had no error and at most 0.3 s without a receipt. 82 MiB on 222 MiB filled its disk, and committed nothing for 36 s.
Twice that state leaves 58 MiB, which is less than one segment of the log, so that disk is below [the documented size](../docs/storage.md#sizing).
