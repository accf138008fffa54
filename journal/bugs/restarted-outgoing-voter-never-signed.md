# A restarted outgoing voter never signed the end of its epoch

**Found by** an independent test of the core, in a random fault run with a quorum of 3 of 3.

**Symptom.** The old quorum needed the voter that `member replace` removed. It was killed after its log had committed the removal and before it had signed that block. After its restart, no root was certified again.

**Cause.** A node reported its status only when that differed from the one at `Open`. A process that opens as removed never changes its status, so the pipeline never enabled signing.

**Fix.** The node compares its status with the last one that it reported, so the first is always reported.

**Test.** `TestRestartedNodeReportsThatItIsRemoved`.
