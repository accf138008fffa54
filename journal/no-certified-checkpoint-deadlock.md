# An empty disk before the first certified checkpoint halted the cluster

**Found by** an independent test of consensus and membership.

**Symptom.** Three voters with a quorum of 3 restarted within 30 s of the cluster's start, one with an empty disk. It stayed `syncing`, and `backup` failed on the others.
The first 30 s after a restore were the same.

**Cause.** The initial checkpoint has no certificate, and the certificates of later blocks were only in memory.

**Fix.** Replicas store their newest certificates ([the survivor's backup](survivor-backup-omits-logged-writes.md)), and sync the first one at once. A replica that does not serve offers the newest
certified root of its replay, and checkpoints it on demand. If the peers' roots differ and the median is not available or not confirmed, the receiver takes the newest root of one peer.

**Test.** `TestEmptyDiskSyncsBeforeTheFirstCheckpoint` in tests/operations.

**Cost.** That of the certificate file.
