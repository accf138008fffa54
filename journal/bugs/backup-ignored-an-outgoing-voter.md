# A backup ignored the writes of an outgoing voter

**Found by** an independent test as a lead, and reproduced by a developer on real processes.

**Symptom.** One of four voters crashed during `member replace 0 4`, just after it had stored the change. Voter 0 then acknowledged a write, and only those two
survived, without a link between their peer ports. `backup` of the first exited with 0 and lacked the write, in three of three runs.

**Cause.** The command asked the members that remain after all changes in `members.json`. An outgoing voter works until its removal takes effect, some blocks later.
`FetchStatuses` also drops each member that a peer's newer roster removes.

**Fix.** The command also asks the members whose removal is neither settled in the roster nor complete in the status of a current member. It refused both repeated runs.
Asking every removed member was rejected: one that was removed for lying could fail all later backups, and a dead host would add 3 s to each.

**Tests.** `TestBackupIsRefusedBelowAnOutgoingVoter` and `TestRemovedVoterCannotFailABackup`.

**Cost.** While no current member serves, the last removed one is asked, which takes 3 s if its host is silent.
