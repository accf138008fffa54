# A backup right after a start asked for --allow-loss

**Found by** repeating the operations tests on four loaded cores: `TestNewClusterRecoversTheDataOfASoleVoterThatCertifiedAFutureTime` failed in one of four runs.

**Symptom.** `backup` failed with "replica 0, which is starting, cannot tell whether its log has later writes", although that replica had supplied a complete state.

**Cause.** A replica answers its status before it has opened its state, with `unexamined_log` and an executed height of 0. The command waited for the replays of members without a leader, but counted no backlog at that height. It then waited for the replica to supply a state, and compared that with the statuses from before.

**Fix.** Unless a member serves with a leader, the command also waits up to 10 s for starting members to open their states. The refusal after that is unchanged.

**Test.** `TestBackupWaitsForAMemberThatOpensItsState`.

**Not fixed.** If the replica of the first test is killed instead of stopped, it has blocks from the future to replay, and waits for its clock before it executes them. `backup` then needs `--allow-loss` (2 of 2 runs). A stop between a commit and its certificate should have the same effect, though none of 64 runs did, so that test now repeats its set-up until the checkpoint has every committed block.
