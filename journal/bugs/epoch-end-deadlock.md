# A crash during a replacement halted the cluster

**Found by** an independent test of consensus and membership.

**Symptom.** The old quorum needed the outgoing voter, which certified the last header of its epoch. The other members crashed before their
checkpoint held that certificate. They then stayed `catching-up` for good, one block below the change, although the outgoing voter ran and had it.

An independent check of histories met the same halt when it removed one of five voters, of which another was dead.

**Cause.** `fetchTransition` asked only members whose role in the roster was not `removed`. The roster has that role as soon as the admin's
write executes. The certificate is broadcast once, and a voter that has it does not sign again. A state sync used the same list, so during a removal the
outgoing voter was neither a source nor a voter that confirms the position.

**Fix.** `listPeerIndexes` returns the replicas that may connect, which include a removed member until its removal has settled.

**Test.** `TestNewVoterFetchesTheEndOfTheEpochFromTheReplacedVoter` in tests/operations.

**Cost.** None.
