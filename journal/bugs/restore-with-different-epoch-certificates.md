# Hosts that differed in one epoch certificate were restored apart

**Found by** an independent test of the fixes of `restore`.

**Symptom.** All replicas were killed after only one had stored the last certificate of an epoch. Each host's `restore` succeeded, and the replicas refused each other.

**Cause.** The certificates in `members.json` decide which voters the restored log starts with. The procedure asked for a copy of that file only if it had missed a change.

**Fix.** The procedure now gives every host the same file. The refusal itself is right, because the hosts started with different voters, and no host can see another's file during its restore.

**Test.** The independent test's control follows the new procedure, and the cluster serves.
