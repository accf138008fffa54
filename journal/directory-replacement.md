# Replacing a state or a log from inside its directory

## Problem

Three bugs had one cause: a replica replaced `data/state` and `data/log` by renaming those directories, and deleted the old one in the same step.

- **A lost write.** Two of three voters synced, and within a minute could read neither their states nor their logs. The third had an old disk. Without a log, each accepted
  any state younger than `log_retention`, on the assumption that its log reached back that far, which is false after a sync. Both deleted the only states with an
  acknowledged write, and the cluster never served again. That age test was itself the second patch on this path ([first](bugs/read-outage-discarded-every-disk.md), [second](bugs/unreadable-state-replaced-by-a-stale-one.md)).
- **Links and mounts.** A rename moves a symbolic link and not its target, which kept the old state and its taken-down documents. A mount point cannot be renamed at all.
- **An interrupted restore** left some of its renames done.

The rule is now that a state is deleted only once its replacement serves. Reading every deletion for that rule found three more paths, none reproduced on processes:

| Path | Now |
|---|---|
| A corrupt state was deleted when the copy ended, and a second corruption deleted the first | Kept until the replica serves |
| A replica with an intact state accepted an older one, if that was the median of its peers | The offer is refused |
| A disk that filled up during a sync deleted a corrupt or unreadable state for any offer | Only for a state that was compared with the offer, or while a leader exists |

## Options

| Option | Result |
|---|---|
| A better age test | Rejected. Without the log, nothing on the replica says what the unreadable state holds |
| Resolve the link, and rename beside its target | Rejected. It fails for a mount point, and writes outside what the operator gave the replica |
| Numbered generations and a pointer file | The simplest protocol. Rejected because the files of every replica would move, so each script, test and manual repair that names `data/state/checkpoint` would break, and released directories would stay a second layout forever |
| Move the old files into a subdirectory | Rejected. It renames each file of a disk that is failing, and again to go back |
| **The original stays at the top level, and the replacement is a subdirectory** | Chosen. Installing and going back are one rename each, and a released directory is an original without a replacement |

`replaceable.Directory` implements it. Its cost is that an open store cannot move: after a sync, a replica runs in `data/state/state.replacement` until its next start or sync.
No time was measured, because the mechanism adds a few directory syncs to a start and nothing to a request.

It deletes only names that the store or the log creates. Deleting everything except `lost+found` would have been shorter, but would delete a log that the operator has put on the same
volume. The subdirectories start with the directory's own name for the same reason.

Corrupt and unreadable logs had two mechanisms, and now have one: a log that verifies is intact, whatever made it fail before. A corrupt state still needs a mark, because opening a store does not read its records.

A replica tries the original after each failed sync, and while it has no leader and nothing left to execute. Comparing the heights at each start was rejected: it could alternate between a
state with one bad sector and a slightly older replacement that only needed to replay. The first version wrongly skipped the original whenever there was a leader. But logs that
return before the states elect one, which has no state to offer. The statuses of a mutation test showed that, and the test now ends the read errors in both orders.

The names that 57db603 renamed are converted or deleted. A draft also emptied the target of such a renamed link, which would have deleted the live state of an operator who had created the link again.

`members.json` has version 4, because 57db603 would open an original whose replacement has voted.

## Restore

A restore replaces three things that may be on three file systems, so no rename can commit it. It stages all three, each on its destination's file system, and then renames `restore.json` into place. `serve` and
`restore` finish that intent with `replaceable.Directory.Commit`.

- The automatic revert is deleted. With several replicas, one may already have finished and started, and old data beside it would be a second chain.
- The revert had been what kept `members.json` unchanged on a full disk. So the log, the roster, its copy and the intent are now written before the commit too, and the test that fails each allocation passes unchanged.
- Every replica gets its intent before any is finished. A repeated command therefore finds either an intent, from which it takes the height and the roster, or a cluster that is wholly unrestored or restored.
- A staged version beside a destination that is not empty means that the operator has moved data back. That is an error, and nothing is deleted.

The test on volumes found a fault in the first draft. Deleting all files of a replica left an empty `state.replacement`, which passed the check for data before the intent and failed the one after it.

With the log on its own volume, replacing `data/` no longer implies replacing the log, and a log names neither its cluster nor its restore. So `data/log` has its own restore mark. That also stops `check` and a sole voter
from accepting another cluster's log, except one that no binary with this mark has opened.

`cluster init`, `cluster load` and `restore` take a tree without files as empty, and clean up only what they added. `init` links one `members.json` into all replicas, and writes a copy where that crosses file systems.

## Tests

`TestEachVersionIsCompleteOrAbsentAfterACrashAtAnyOperation` crashes before each file operation, as a kill and as five power losses. Its first failure was the model's: Pebble's `CrashClone` can keep both names of a
renamed directory. `TestUnreadableStateReturnsInsteadOfAnOlderReplacement` is the lost write on real processes.
`TestRestoreThatStopsAtAnyOperationIsFinishedAtTheSameHeight` stops a restore before each visible change from its first intent on. It models a kill: the order of its syncs
was only read. `TestEveryDirectoryMayBeAVolume` runs the commands on links, on mounts and on both.

## Independent test

On real processes with linked and mounted volumes, these worked: `cluster load`, three syncs in a row with a restart before each, and, while the replica ran in `state.replacement`, a takedown's purge, `backup` and `check`.
`TestRestoreSurvivesAPowerLoss` copies four ext4 images after a restore. A power loss during one is still not tested.
On a FUSE file system that drops unsynced sectors and directory changes, four loaded voters passed 24 power losses, most of them during a sync or a rejoin, with 10,659 applied writes and no failed call.

The early deletion on a full disk had no test, and three faults:

| Fault | Now |
|---|---|
| Only the process remembered that the original was redundant. Restarted between its sync and serving, a replica kept both states and never had room for its log | The file `supersedes` is committed with the replacement, and the field is deleted |
| With a corrupt state, a nearly full disk failed the sync before the node had heard from the leader, and each failure restarted the node. Five runs took 6, 10, 11 and 20 s, and one timed out after 60 s | It waits up to 1 s for a leader before it decides. Five runs took 7 to 11 s |
| Without a log, a replica knows no voter and so no leader, and keeps its corrupt state | A known issue. A fix needs the offer to say that its source has a leader |

"It deletes only names that the store or the log creates" was false for the patterns of the first store format, which matched `serve.log` and `staging/`. They are now the exact forms of Pebble's names, and `staging` counts only beside those.
Creating a key now syncs the parent of its new directory. No test shows that, because ext4 commits the parent's entry with the child's sync.
