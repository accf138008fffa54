# A voter with a slow disk never got a new Raft id

**Found by** an independent test of recovery. With syncs of 500 ms, a voter that had lost its log followed 13 blocks behind, and never joined.

**Cause.** It asked for an id only within 8 entries of the commit index.

**Fix.** It also asks once a fetch has reached its source's commit index.

**Test.** `TestReplicaJoinsOnceAFetchReachesItsSource`.
