# One wrong clock blocked the election of a bare quorum

**Found by** an independent test of the core with wrong clocks.

**Symptom.** One of 4 voters had a clock 3 s ahead, and reported `serving` and `/ready`. After the leader was killed, the other three elected nobody.

**Cause.** That voter refused both candidates for their clocks, and they refused it. The simulation showed a twin from 500 ms on: if it has the longest log, only it can win, and nobody votes for it.

**Fix.**

- A voter keeps the last clock reading of two other voters, relative to its monotonic clock. If both contradict its own, it checks no candidate's clock. One reading that agrees ends that.
- If such a voter is nominated for its log, its requests say that it will hand over. It gets the votes, proposes no block, and transfers the leadership once another voter has its log.
- A voter for which the leader's clock has been invalid for 2.6 s reports `catching-up` with the reason, and is not ready. A leader whose own clock is wrong is replaced sooner, so its followers stay ready.

**Rejected, by reasoning.**

| Option | Why not |
|---|---|
| Ignore clocks after some failed elections | The wrong clock could lead, and stamp blocks from the future into its own log. That log would then stay the longest. |
| Correct the clock by the readings | A reading includes its delay, so on slow links the voters would correct each other backward. |
| Report a voter from 500 ms ahead of the leader | A leader whose clock is 1 s slow stays in office, and every follower would leave the load balancer. |

**No fix exists for signatures.** A voter with a wrong clock sees two voters that agree against it. A voter with a right clock sees the same if one voter is malicious and another has a wrong clock. If it followed them,
those three would certify a false time, although an honest signer has the right one. So a slow clock in a bare quorum still stops commits, and a fast one stops nonce exchanges. On real processes, writes then applied in 58 to 308 ms, and
the reads of new clients failed with `ErrClockSkew`. `TestKnownIssueQuorumWithASlowClockCommitsNothing` and `TestKnownIssueQuorumWithAFastClockCertifiesNoNonce` show both.

**Tests.** `TestQuorumWithAFastClockElectsALeader`, whose 108 failovers take at most 1.9 s, `TestOnlyTheVoterWithAWrongClockReportsIt` and `TestVoterWithAFastClockIsNotReady`.

**Cost.** One byte in each consensus message. A voter whose clock is over 2 s ahead leaves the load balancer, although it could serve reads.
