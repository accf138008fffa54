# Two `member` commands at once set a quorum that neither had checked

**Found by** an independent test of the operator's tools.

**Symptom.** On 6 voters with one down, `member remove 3` and `member remove 4` ran concurrently. Both exited 0 and left a quorum of 4 of 4, which certified nothing.

**Cause.** Each command computed the quorum, and checked that it serves, from the members that it had read. The write was appended to whatever list was stored by then.

**Fix.** The write carries the condition that the stored list is the one that was read. `set_membership` already had conditions, so no rule changes.
The later command fails and says to run it again.

**Test.** `TestMemberChangeFromAStaleRosterIsRefused`.
