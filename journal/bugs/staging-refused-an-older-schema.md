# A staging cluster refused the schema of its source

**Found by** an independent test of the operator's tools.

**Symptom.** `cluster init --backup` failed with "lower pin_limit" for the backup of a cluster that cc41a0b had created.

**Cause.** The limit on the work of one deletion exempts a running cluster's collections, but `cluster init` treated the backup's schema as a new one.

**Fix.** A backup's schema is exempt too, in `cluster init` and `cluster load`.

**Test.** `TestStagingClusterKeepsASchemaThatANewOneMayNotHave`.
