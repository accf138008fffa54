# The first release's `member add` omits the restore digest (open)

**Found by** an independent test of the operator's tools. On a restored cluster, `member add` of cc41a0b exits with 0, and every peer refuses the new replica for its "cluster id".

**Cause.** That command saves `/v1/members` without `restore_digest`, which it does not know. The peer handshake covers the digest.

**Not fixed.** The released command cannot change, and the handshake must keep apart the replicas of different restores. The refusal now names `members.json` and the restore. A peer's file and an empty `data/` repair the replica.

**Test.** `TestKnownIssueOldMemberAddOmitsTheRestoreDigest`, which also runs that repair.
