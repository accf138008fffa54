# A restart disconnected a voter that a replacement still needed

**Found by** reading the fix of [the same mistake for proofs](proof-disconnected-an-outgoing-voter.md), and then reproduced on real processes in 9 of 9 runs.

**Symptom.** Two replacements were recorded at once, as commands before 39b53940 could leave them. A voter restarted after the first epoch's end was certified, and before the joint configuration had ended. It refused the outgoing voter, and the cluster halted.

**Cause.** A starting replica took each certified change but the last as settled. `members.json` does not show whether a joint configuration has ended, unless it has a later certificate.

**Fix.** At its start, a replica keeps the outgoing voter of the last certified replacement as a peer. Its checkpoint's Raft configuration then settles that change, by the rule that proofs use.

**Cost.** If only changes of non-voters follow a replacement, its outgoing voter and the non-voters removed since can connect until the state is open. After a checkpoint from before the replacement's end, that lasts until 20 s after the first certificate, as it does for the last change.

`cluster up` had the same mistake, and did not start that voter. An independent test of the fix found that. It now uses the same count, so it can start a replaced voter that was dead and kept its key once more.

**Tests.** `TestVoterThatRestartsCompletesTwoReplacements`, `TestClusterUpStartsTheOutgoingVotersOfTwoReplacements`.
