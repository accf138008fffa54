# A refused backup told the operator to back up a removed voter

**Found by** an independent test of membership changes.

**Cause.** The error named the replica with the highest certificate, even if that had stopped and had no state to supply.

**Fix.** Of equal heights, it names a replica that can supply the state. If there is none, it says that the named one has only the certificate.

**Test.** `TestBackupHeaderIsComparedWithEachStatus`, on statuses and not on processes.
