# `restore` refused two outgoing voters on different hosts

**Found by** the author of [the fix for one outgoing voter](restore-skipped-an-outgoing-voter.md).

**Symptom.** Two replacements had no certificate, and the quorum needed both outgoing voters. The host of each refused to be the first.

**Cause.** The first host counted every key on another host as lost.

**Fix.** It does so only if it has no outgoing voter's key itself.

**Cost.** If the other voter's key is lost or erased, that restore now succeeds and names the voter, and the cluster then waits for it. A restore with a newer `members.json` can follow.

**Test.** `TestRestoreCompletesTwoInterruptedReplacementsOnDifferentHosts`.
