# An empty disk before the first certified checkpoint halted the cluster

**Found by** an independent test of consensus and membership.

**Symptom.** Three voters with a quorum of 3 restarted within 30 s of the cluster's start, one with an empty disk. It stayed `syncing`, and `backup` failed on the others.
The first 30 s after a restore were the same.

**Cause.** The initial checkpoint has no certificate, and the certificates of later blocks were only in memory.

**Fix.** Replicas store their newest certificates ([the survivor's backup](survivor-backup-omits-logged-writes.md)), and sync the first one at once. A replica that does not serve offers the newest
certified root of its replay, and checkpoints it on demand. If the peers' roots differ and the median is not available or not confirmed, the receiver takes the newest root of one peer.

That leaves a cluster that has not certified any root since its creation or a restore. Its initial state can now be synced without a certificate, because the receiver's own `members.json` has
its digest: `restore_digest`, or `genesis_digest`, which a replica records when it first opens that state. Accepting it on the word of a majority was rejected, since a majority below the quorum could
then make an empty replica sign a false state. A replica that never started lacks `genesis_digest`, and needs another's `members.json`.

**Tests.** `TestEmptyDiskSyncsBeforeTheFirstCheckpoint` and `TestEmptyDiskSyncsBeforeTheFirstCertificate` in tests/operations, and `TestFetchAcceptsOnlyTheInitialStateOfItsRoster`.

**Cost.** That of the certificate file, and one more field in `members.json`.

**Still open.** A cluster that bbfbd88 has halted in this way, or [during a purge](uncertified-checkpoint-halts-cluster.md), has nothing that verifies a state, so the upgrade alone does not end the halt.
The only automatic repair is the rejected one above. On both kinds of halted bbfbd88 cluster, copying an intact voter's `data/state` to the empty one made all three serve again.
`TestKnownIssueUpgradeWithoutACertifiedCheckpointNeedsACopiedState` shows the halt and that repair.
