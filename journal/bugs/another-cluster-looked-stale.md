# The endpoints of another cluster looked stale

**Found by** an independent test of 39b53940.

**Symptom.** If the other cluster was in another epoch, a read failed as a stale root, and the client kept asking for transitions.

**Cause.** Both SDKs compared the epoch before the cluster id.

**Fix.** The cluster id goes first, so the error is an invalid proof that names both ids.

**Test.** The vector "another cluster in a later epoch".
