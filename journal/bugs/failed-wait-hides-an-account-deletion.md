# A failed wait hid an applied account deletion

**Found by** running the current commands against replicas of 57db603, to check the upgrade guide.

**Symptom.** `account delete` printed only "upgrade required" and exited with 1, but the account and its documents were gone.

**Cause.** `DeleteAccount` writes the deletion and then queries the account until that is done. It returned the query's error as it was. Those replicas accept the write and refuse the query, and an outage between the two has the same effect.

**Fix.** The error of the wait now starts with the fact that the account is deleted, and keeps its class. The TypeScript SDK's `deleteAccount` is unchanged.

**Test.** `TestFailedWaitOfDeleteAccountReportsTheAppliedDeletion`.
