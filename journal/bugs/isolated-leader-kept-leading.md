# An isolated leader kept leading, and its timeout depended on the cluster's growth

**Found by** comparing the use of the Raft library with its source.

**Symptoms.** In a scripted core, an isolated leader that lagged or retired still led after 60 s. It could commit nothing, but reported itself as the leader.
And a leader that had started at 4 replicas resigned after 7 s at 1,000, and in the opposite case after 1.06 s. The intended time is 1.5 to 3 s.

**Cause.** Both come from the library's one timer. `TransferLeader` restarts it, and such a leader repeats its transfer every second. Its length is a number of ticks that is fixed when the instance is created,
while a tick is a heartbeat, whose interval follows the membership.

**Fix.** `quorumCheck` replaces that timer, as the election machine replaces the followers'. It counts the same responses, and sums the heartbeat intervals, so that a pause of the leader's process does not count.

**Rejected, by reasoning.** Transferring only to voters that answered recently fixes only the first symptom. Restarting the library when the interval changes costs an election. Stepping `MsgCheckQuorum` needs a false sender, since the library refuses its local messages.

**Tests.** `TestIsolatedLeaderResigns` and `TestQuorumTimeoutIsIndependentOfTheHeartbeatInterval` fail without the fix. `TestFailoverTime` gives the same times as before in every scenario, with 4 and 60 voters and 10 trials.
The same comparison led to `library_contract_test.go`, which found no further mismatch with v3.7.0.
