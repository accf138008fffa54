# `member replace` reported a removal that cc41a0b had not made

**Found by** an independent test of upgrades.

**Symptom.** With the new command and the first release's replicas, it printed "replica 3 is removed". The cluster had five voters and a quorum of 3.

**Cause.** `replaces` was added to the request without a new version, and cc41a0b ignores unknown keys.

**Fix.** The command refuses unless the replicas serve `/v1/members` with version 3.

**Cost.** It also refuses replicas of bbfbd88, which the same version cannot tell from the first release's.

**Test.** `TestReplaceRefusesReplicasOfAnEarlierRelease`.
