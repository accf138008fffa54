# A replacement in a log of the first version replayed to another root

**Found by** an independent test of the operator's tools. A newer `member replace` was sent to replicas of cc41a0b, which ignored the key `replaces` and applied a promotion. A voter
that executed the block only after the upgrade applied a replacement, and diverged.

**Cause.** The key was added to the request without a rules gate.

**Fix.** A block of rules version 1 keeps only the keys that its release knew. The command now also refuses such replicas, so the repro script ends before the replay.

**Test.** `TestRulesVersion1IgnoresTheReplacementInAMembershipChange`.
