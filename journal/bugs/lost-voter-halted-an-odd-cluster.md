# Three voters that had lost a host halted permanently at the next restart

**Found by** an independent test of the [fix for old disks](old-disk-with-odd-voters.md), which had caused it.

**Symptom.** One of three voters was lost with its keys, and a survivor restarted before the replacement. It waited for the lost voter forever. `member remove` needs a write, so it failed.
The documents advised `restore`, but the restored voters waited in the same way. An upgrade that stops all replicas had the same effect. bbfbd88 recovered in each case.

**Cause.** The wait is necessary, because the survivors cannot tell a lost voter from a stopped one that has the only copy of a write. Only the operator can, and the only way to
say so was to start that voter with an empty disk, which needs its key. No test ran the documented remedy.

**Fix.** `serve --lost-voters` gives a process the answer that those voters would give from an empty disk. The quorum rule is unchanged: it already accepts all voters except the lost ones, and still needs a majority.
While they stay away, every commit is on all of the others, so one old disk still loses nothing of it. The risk is a declaration that is false, or becomes false:

- It is a flag, so it lasts for one process, and an old copy of the directory cannot bring it back.
- Any message from the voter revokes it for that process.
- Indexes are never reused, so it is void after the replacement.
- `status` warns while it names a member, also a revoked one, because a service file would apply it again at the next start.

Both reasons for which a voter waits name the flag.

| Option | Why not |
|---|---|
| A key in `replica.json` | It would come back with an old disk, which is the case that the wait is for. |
| `restore --lost-voters` | It needs a backup and a stop for what is no loss of data, and does not help an upgrade. |
| Treat a restored log as confirmed | An old disk from just after the restore looks the same. |

These were rejected by reasoning, not by runs. So `restore` alone still waits, and the documents now say so. The independent test's script follows the earlier text, and passes only with the flag added.

**Tests.** `TestThreeVotersRestartWithoutALostOneAndReplaceIt` runs the documented steps after a restart and after a restore, and checks that the wait applies again to the new voters.
The other tests are in the two files `lost_voter*_test.go`. One run each also upgraded from bbfbd88 with 1 of 3 and 2 of 5 voters lost, and then removed or replaced them.

**Cost.** Such a cluster is down until an operator passes the flag. No format or protocol changes.

An independent test of this fix named a voter whose promotion the replica had missed, and `serve` refused the flag. That cannot be told from a wrong index, so the error now names the step that updates `members.json`.
