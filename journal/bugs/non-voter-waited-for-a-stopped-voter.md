# A restarted non-voter waited for a stopped voter

**Found by** an independent test of the recovery fixes.

**Symptom.** Of three voters, one was down. A non-voter that restarted stayed `starting`, although the cluster kept committing, and `member replace` refused to promote it.

**Cause.** The start-up check counted every answer as [unconfirmed](old-disk-with-odd-voters.md), and so left one out. For a voter, that one is itself. For a non-voter it was an answer, so it needed all three.

**Fix.** The check protects against the replica's own old disk, so it counts the answers in full. It does so only once its log has reached their commit position, because an old disk may lack its own promotion.

**Test.** `TestNonVoterRestartsWhileTheLargestMinorityIsDown` in the simulation.

The same test showed that the only voter cannot sync a corrupt state from a non-voter. That is no minority, and a non-voter is not trusted with the log position. The documented limit had named only the log.
