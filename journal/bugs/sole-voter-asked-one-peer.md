# An old copy of the first voter forked the cluster although the other voters ran

**Found by** an independent test of [the first fix](old-disk-forked-a-grown-cluster.md).

**Symptom.** The copy was from between `member add` and `member promote`, and listed one member that no longer ran. In about 1 of 4 starts it elected itself, answered without
an acknowledged write, and acknowledged one that the cluster never got. It kept serving while connected to the real voters.

**Cause.** The copy knew its peers, so no handshake was refused and no proof came unasked. It dropped the real leader's messages as those of a non-voter. It asked one random peer
a second for a proof, so one request fit in its 2 s, and that could go to the stopped member. Once it served, it never asked again.

**Fix.**

- In its start-up check, a sole voter asks all peers at once, and again every 150 ms.
- A fresh root is no evidence for a replica that has certified it alone. So a sole voter keeps asking one peer a second, and accepts proofs in refused handshakes.
- It stops as diverged if a certificate ends an epoch that its log has not ended, once it has passed the check or that height. `members.json` keeps the certificate, so a restart does not resume a chain that has passed that height. A shorter one waits in the check.

Holding the check open while a non-voter claims to lead was rejected by reasoning: a dishonest non-voter could then halt the cluster. Only a proof counts.

**Tests.** `TestOldDirectoryOfTheFirstVoterAsksAllOfItsNonVoters` and `TestSecondChainOfTheFirstVoterStopsWhenAnotherVoterReturns` in tests/operations. Without the fix, the first failed in 4 of 5 runs, since the random peer may be the running one.
The independent test's script has no fork in 40 starts.

**Cost.** A cluster of one voter and some non-voters makes one more peer call a second, and about 14 to each non-voter at a start.
