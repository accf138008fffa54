# A change of the voters waited for a whole checkpoint

**Found by** an independent test in which each sync took 200 ms.

**Symptom.** At each replacement, receipts took 4.0 to 7.2 s, and 2.2 to 4.5 s passed without a new height.

**Cause.** The next block waited for a running checkpoint, for another that held the epoch's last certificate, and for `members.json`: eight syncs in a row, and any unsaved writes.

**Fix.** It waits only for `members.json`, which has that certificate too. A replay takes it from there, as it already did for an epoch that the replica had missed. The checkpoint runs beside execution.

In nine replacements, the longest time without a new height was then 1.7 to 2.0 s. Receipts took 2.5 to 3.5 s, against 1.3 s without a change, so **two of the nine still missed the 3 s**.
[A later trace](removed-voter-held-requests.md) has one more cause, and the syncs that remain.

**Cost.** After a crash, a replica may replay across the end of an epoch. `faultcheck run --kinds 'member-replace*,member-remove*,damage*,takedown*' --seed 3` passed.

**Tests.** `TestVoterChangesNeedNoCheckpoint`, and `TestKnownIssueVoterChangeWaitsForTheRosterFile` for the rest.
