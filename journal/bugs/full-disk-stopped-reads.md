# A full disk stopped reads

**Found by** an independent test that filled the file system of the state and the log.

**Symptom.** The replica refused reads with any bound, in state `recovering`. It reopened its state and replayed its log every few seconds.

**Cause.** A failed write of the log ended the pipeline with consensus. That closed the store, and no root is served again until the log has taken a write.

**Fix.** Consensus still ends, but the replica keeps its store and its roots, as it does without a quorum. It restarts once a write of 8 MiB, the size of the largest block, fits in the log's directory
or in the space that the restart itself frees. Reopening only consensus would save that one restart, but every stage of the pipeline holds the node.

**Cost.** A replica that was serving resumes only with 8 MiB free. One that starts on a full disk still serves nothing, because it has not heard from a quorum.

Serving its stored certified root was considered, and not built. Until it has joined consensus, which writes the log, a replica cannot tell its disk from an old copy, or learn that it was removed.
Such a replica must catch up before it answers, and a full disk cannot store the missing blocks. Its root would also exceed any freshness bound soon. A [reserve](start-on-a-full-disk-served-nothing.md) now lets it join.

**Test.** `TestReplicaRecoversFromAFullDisk`.
