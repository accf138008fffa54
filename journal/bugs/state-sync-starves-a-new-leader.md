# A state sync starves a leader that is elected meanwhile (open)

**Found by** an independent test of [the limit for the leader](state-sync-took-the-leaders-uplink.md). After a change of leader during a sync, about 30% of the writes failed.

**Cause.** The receiver learns the leader only at the start.

**No fix was tried.** A source could limit its own chunks while it leads, which needs to know when a response has been sent.

**Test.** `TestKnownIssueNewLeaderServesConcurrentChunks`.
