# Lagging voters in a remote site asked only each other for blocks

**Found by** an independent test of the core.

**Symptom.** Two of six voters were 250 ms away and missed a replacement. When the quorum needed them, they waited for the later blocks for good, although two running voters had those.

**Cause.** A replica fetched from its peers with fast links and from the leader. Its only fast peer was as far behind, and there could be no leader without them.

**Fix.** Without a leader, each list of sources ends with one other peer, in turn. That comes from `members.json`, because the lagging log may not know the voter that has the blocks.

**Test.** `TestWithoutALeaderEveryVoterIsAskedForBlocks`.

**Cost.** Without a leader, a dead peer delays each round of fetches by 600 ms.
