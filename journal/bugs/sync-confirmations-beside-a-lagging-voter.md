# A state sync needed a confirmation from a voter that never had the height

**Found by** an independent test of recovery.

**Symptom.** Of 5 voters with a quorum of 4, one was stopped for longer than the log retention, and two others lost their disks. All three stayed `syncing`:
"2 of 4 other voters confirm the log position of height 62, expected 3". Only `restore` ended that.

**Cause.** The [earlier fix](sync-confirmations-above-majority.md) assumed that every intact voter is current. Only the signers of a height are certain to have stored it, and a minority of the voters
may be faulty. That leaves `quorum − (voters − 1) / 2`, here 2.

**Fix.** That count suffices once every other voter has answered or timed out, unless one has reported another position. Requiring an answer from each would still halt while one voter is down.
The independent test's cluster now serves after 1.8 s.

**Cost.** With a quorum above a majority, that many dishonest voters can give a replica a false log position while it reaches no honest voter that has the height. A dishonest leader can mislead a
replica's log as well, and the state is still verified against a certificate. The default quorums are unchanged.

**Test.** `TestIntactSignersConfirmAPositionAtAnyQuorum` in internal/replication/statesync. It replaces `TestAMajorityConfirmsAPositionAtAnyQuorum`, whose counts it keeps for a contradicted position.
