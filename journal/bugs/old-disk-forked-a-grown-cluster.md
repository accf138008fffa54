# One old disk forked a cluster that had grown from one voter

**Found by** an independent test of consensus and membership changes.

**Symptom.** A cluster grew from 1 to 4 voters. The first voter then started from a copy of `data/` from before the growth. It elected itself and certified another chain in epoch 0.
A new client got a fresh verified answer without an acknowledged write, and a receipt for a write that the real cluster never had.

**Cause.** The start-up check took its majority from the old disk's own configuration, in which the replica was a majority alone. `members.json` had certificates that ended that epoch, but nothing consulted them.

**Fix.** The check does not end while the log is below the last epoch certificate in `members.json`. Until then the replica only fetches blocks, and `status` says so. It neither votes, signs nor answers.

If the whole directory is old, the replica knows of no peer. But the running members dial it, and a refused handshake [carries a proof of the members](sync-stuck-after-missed-replacements.md), which updates `members.json`.
So the check reads that height continuously, and a voter that is alone in its configuration waits 2 s for such a proof. It [also asks the members that it knows](sole-voter-asked-one-peer.md).

**What no fix can cover.** Suppose that the whole directory is old and no member reaches the replica. It then has exactly the files and inputs of a one-voter cluster that has restarted, which must resume.
Its key is the whole quorum of epoch 0, and a client that knows only epoch 0 has nothing to compare with. A new key at the growth would not help, because the copy holds the old one.
A longer wait only moves the limit. A client that has followed an epoch change rejects the second chain.

**Tests.** `TestOldDataOfTheFirstVoterDoesNotForkAGrownCluster` and `TestOldDirectoryOfTheFirstVoterLearnsOfTheRunningVoters` in tests/operations, and `TestSoleVoterLeadsUnlessItLearnsOfALaterEpoch`.
`TestOldDirectoryOfTheFirstVoterForksWhileTheOthersAreDown` shows the remaining case. [Such growth is now refused](../sole-voter-growth.md).

**Cost.** A cluster of one voter starts 2 s later.
