# An uncertified checkpoint replaced the last certified one

**Found by** an independent test of the storage.

**Symptom.** With a quorum of 3 of 3, one voter lost its disk during a purge. It never synced, no root was certified again, and neither intact replica could be backed up.

**Cause.** Raft still committed blocks. The purge made the store ask for a checkpoint, and `saveNewest` saved the newest executed root, which had no certificate. A sync and
a backup need a certified checkpoint, and the next certificate needed that sync. The cleaner and the evictions of a replay had the same effect.

**Fix.** The invariant is that a replica can always reach a certified root from its own disk. An uncertified root is saved only if `data/certificates` durably holds a
certificate of a later block that the log has. That covers a long replay, which is where the disk space matters. Without a quorum, the leader's window admits no
more writes, and a purge and the cleaner wait. The checkpointer now asks the store for damage directly, since that used to be reported by the failing checkpoint.

Keeping a second manifest with its segments was rejected: it changes the store's format, and frees no space either.

**Test.** `TestUncertifiedRootIsCheckpointedOnlyBelowAStoredCertificate` in internal/replica.

**Cost.** A purge does not finish while there is no quorum.

**A certificate beyond the log.** A later lead was that such a voter halts a restart with `--lost-voters`, since it signs nothing below its highest certificate. It does not, because it gets that block from
another survivor: `TestUncertifiedCheckpointWithACertificateBeyondTheLogRestartsBesideALostVoter` in tests/operations. The case in which every survivor has lost the certified block was not run.
