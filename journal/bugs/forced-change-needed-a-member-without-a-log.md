# A forced change halted a cluster of one or two voters permanently

**Found by** an independent test of the operator's tools, with `member promote --force` or `replace --force` before the new member's first start. It also found that the forced successor of a sole voter could not sync the state.

**Cause.** A member without a log needs a leader to join, and a sync needs another voter's confirmation. The new voters could supply neither without that member.

**Fix.** `--force` does not skip the checks if the member becomes one of at most two voters.

**Cost.** The command must be able to reach that member's endpoint.

**Test.** `TestForceDoesNotMakeTheMajorityDependOnAStoppedMember`.
