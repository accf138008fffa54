# A replica without a log kept a corrupt state on a full disk

**Symptom.** With a corrupt state, no log and no room for a second state, a replica reported a full disk until an operator deleted `data/state`.

**Cause.** It deletes its last state only if a leader exists, which has every acknowledged write. Without a position it runs no Raft instance, so it ignored heartbeats.

**Fix.** It records the time of a voter's heartbeat, and `waitForLeader` accepts that. `Status.HasLeader` stays false, because it would also route writes and keep the replica from returning to an unreadable log.

**Test.** `TestFullDiskDeletesACorruptStateWithoutALogOnlyOnceALeaderExists`, which also checks that two voters without a leader cause no deletion.
