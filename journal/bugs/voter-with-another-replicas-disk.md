# A voter on another replica's disk served without voting

**Found by** an independent test of the operator's procedures.

**Symptom.** A new member was started on the host of the one that it replaced, over the old `data/`. It was ready, and passed the check of `member replace`. When one other voter of four stopped, so did the cluster.

**Cause.** The log stores an incarnation, and the replica abandoned only one that was below its own. A higher one gave it a Raft id outside the configuration, and it followed by fetching blocks.

**Fix.** A replica also abandons a higher incarnation once it has applied its whole log, which would have created it. It then joins as after a lost disk.
Refusing the directory was rejected: the state and the log are valid, and earlier releases did not mark them.

**Test.** `TestVoterWithTheDiskOfAnotherVotesAgain` in the simulation.

An independent test of the fix copied a log with an uncommitted tail among three voters. That tail needed a leader, and the leader needed this voter. The incarnation is now compared with the
membership after the log's last entry, committed or not: `TestCopyOfALogWithAnUncommittedTailElectsALeader`.
