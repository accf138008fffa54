# The first release's `member add` omits the restore digest

**Found by** an independent test of the operator's tools. On a restored cluster, `member add` of cc41a0b exits with 0, and every peer refuses the new replica for its "cluster id".

**Cause.** That command saves `/v1/members` without `restore_digest`, which it does not know. The peer handshake covers the digest.

**Fix.** The released command cannot change, and the handshake must keep apart the replicas of different restores. But its change has no condition, unlike that of 57db603,
so replicas refuse it as `upgrade_required`, before the command writes `members.json`. That also stops the command of bbfbd88, whose changes could race.
For a replica that was added earlier, the peers' refusal names `members.json` and the restore. A peer's file and an empty `data/` repair the replica.

**Test.** `TestOldMemberAddIsRefusedAndARosterWithoutTheRestoreDigestCanBeRepaired`, which also runs that repair.
