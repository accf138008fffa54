# A sole voter on an old copy discarded writes that its non-voter had

**Found by** a review of the argument that such a voter [cannot distinguish its start from a restart](../sole-voter-growth.md), which holds only if no member answers.

**Symptom.** With one voter and one running non-voter, the voter started from an old copy of `data/`. It served a second chain, and a verified answer lacked an acknowledged write.
The non-voter, which had the only copy of that write, stopped as diverged, and the manual's remedy for that is to delete its data.

**Cause.** In its first 2 s the voter asked every member for a membership proof, but got one only if the members had changed, and never compared its height with the log.

**Fix.** It asks for any certificate that is later than its log's commit, and stops as diverged if one is above the log's last block. The reason names the way out: a backup of the non-voter.
The last block counts, because a crash can leave certified blocks above the stored commit. Only the certificate's height is used, so a non-voter cannot stop an intact voter.

| Option | Why not |
|---|---|
| Fetch the missing blocks from the non-voter | A non-voter could forge them, and the voter would sign the result |
| Wait for every non-voter | One stopped non-voter would halt the cluster at the next restart |

**Cost.** Such a cluster is down until an operator acts. After a crash, a start can verify a proof of each non-voter every 150 ms for those 2 s.

**Test.** `TestSoleVoterOnAnOldCopyStopsWhileANonVoterHasLaterBlocks`. The case without an answer [remains](../unfixable-limits.md#a-sole-voter-on-an-old-copy).
