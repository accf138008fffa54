# Ten seconds of read errors on all replicas stopped the cluster for good

**Found by** an independent check of the fix for unreadable sectors. That fix had caused it: the release resumed by itself.

**Symptom.** All replicas started while reads returned EIO for 10 s. Each moved its intact state aside and waited for a peer with one. After 20 s, each had also discarded its log.

**Cause.** A read that failed for 6.3 s counted as corruption, and nothing undid that. No timeout tells an outage from a bad sector.

**Fix.** Unreadable data is given up only once it has been replaced.

- The state stays in place. The replica tries one state sync without it, and opens it again if that fails. It installs a peer's state only if its own log continues from there, or if that state is
  under a minute old. A peer that has been down for long could otherwise replace the only current states with one that no log reaches.
- The log moves to `data/log.unreadable`, and the replica asks for a new Raft id. While it has no id and hears no leader, it tries that log every second, and takes it back if it opens.
  That is safe because a replica without an id neither votes nor acknowledges. The log is deleted once the new id is stored.
- `data/signed` still starts empty if neither slot can be read. That halts nothing, and a voter signs only committed blocks.

Moving the log only when a leader is heard was rejected. With an odd voter count, the others may need this replica's report of a lost log before they can elect one.

**Tests.** `TestLogsOfAllReplicasReturnAfterAReadOutage` and `TestUnreadableLogIsDeletedOnceTheReplicaHasANewID` in consensus, and `TestUnreadableStateIsKeptWhileNoPeerHasOne` in tests/operations.

A second independent test found that, before this fix, 45 s of read errors on running replicas also deleted the discarded logs, because their replacements were unreadable too.
With the fix, four replicas under load resumed within 3 s after 45 and 70 s, and its history check found no lost write or wrong answer. At 70 s, its clients first had to keep
resolving their writes beyond the outage. Its script still fails, because it does not expect the failed state syncs in the logs.

**Cost.** A replica with an unreadable state and no source restarts its consensus node at each attempt, so it votes only part of the time.
