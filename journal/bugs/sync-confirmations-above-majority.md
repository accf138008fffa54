# A state sync needed more voters than a majority

**Found by** an independent test of consensus and membership.

**Symptom.** With 7 voters and a quorum of 6, three emptied disks never synced: "4 of the voters confirm the log position, expected 5".
No root was certified again.

**Cause.** `confirmPosition` required `min(2 × quorum − voters, quorum − 1)` confirmations. The second term assumed that only the receiver had lost its log.

**Fix.** The count is also at most a majority. A majority decides the log's content in any case, so a higher count protected nothing.

**Test.** `TestAMajorityConfirmsAPositionAtAnyQuorum` in internal/replication/statesync, which also checks that one voter fewer is refused.

**Cost.** With a quorum above about three quarters, fewer dishonest voters than before, but still a majority, can give a replica a false log position. The state
is still verified against a certificate.
